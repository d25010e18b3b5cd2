// What a game's process may do as the game loads, and the system calls that it may make afterwards.
#pragma once

#include <linux/filter.h>

#include <vector>

namespace tw::child {

/// Gives up every capability but root's access to files, and any way into another process's memory, also for
/// the programs that the game starts. Throws std::system_error.
void confine_for_loading();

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
