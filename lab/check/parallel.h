#pragma once

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <future>
#include <vector>

namespace tw::check {

/// The cores that this process may use.
inline unsigned usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

/// Calls `work(i)` for each i below `count`. If a call throws, the rest are skipped and this throws it.
void for_each_in_parallel(std::uint64_t count, unsigned threads, const auto& work) {
  std::atomic<std::uint64_t> next = 0;
  const auto take_turns = [&] {
    try {
      for (std::uint64_t i = next++; i < count; i = next++) work(i);
    } catch (...) {
      next = count;
      throw;
    }
  };
  std::vector<std::future<void>> workers(std::min<std::uint64_t>(threads, count));
  for (std::future<void>& worker : workers) worker = std::async(std::launch::async, take_turns);
  for (std::future<void>& worker : workers) worker.get();
}

}  // namespace tw::check
