// Who runs where.
#pragma once

#include <sys/types.h>

#include <span>
#include <vector>

namespace tw::bench {

/// The cores that the process may use, split between the two sides of the link.
struct Cores {
  std::vector<int> servers;  ///< Each also does the kernel's receiving for the threads on it.
  std::vector<int> players;

  /// A machine that is too small to keep them apart shares its cores.
  static Cores split(std::size_t servers);
};

/// Confines a thread, and those that it starts later. 0 is the calling thread.
void pin(pid_t thread, std::span<const int> cores);

}  // namespace tw::bench
