// The system calls that a game's process may make once the game has loaded.
#pragma once

#include <linux/filter.h>

#include <vector>

namespace tw::child {

/// It can use memory, clocks, threads and the files that it has open. It cannot close those, open a file or a
/// socket, start a process, or signal or inspect another: those fail with EPERM. An exit raises SIGSYS, so
/// that it is reported.
class Filter {
 public:
  /// Compiling takes longer than a fork, so the spawner does it once.
  Filter();

  /// To all threads of this process, which also gives up its capabilities. Throws std::system_error.
  void apply();

 private:
  std::vector<sock_filter> program_;
};

}  // namespace tw::child
