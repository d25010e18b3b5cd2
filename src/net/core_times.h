// What the kernel says that cores and threads have done with their time.
#pragma once

#include <pthread.h>

#include <istream>
#include <map>
#include <span>

#include "base/time.h"

namespace tw::net {

/// Totals since boot, in steps of 10 ms.
struct CoreTimes {
  Duration idle{};  ///< Measured, where the rest is sampled. An interrupt ends it.
  Duration user{};  ///< Outside the kernel, in any thread.
};

/// By core number, from the text of /proc/stat.
std::map<int, CoreTimes> read_core_times(std::istream& stat);
/// What falls to each of so many threads that share those `cpus`.
CoreTimes share_of(const std::map<int, CoreTimes>& cores, std::span<const int> cpus, std::int64_t threads);

/// A running thread's part of CoreTimes::user, from the same samples.
Duration user_time_of(pthread_t thread);
/// The same for the thread or process that a CPU clock belongs to. Zero once that has gone.
Duration user_time_on(clockid_t clock);

/// The time that these threads have spent on a core, by the scheduler's own count. Throws
/// std::runtime_error if one cannot be seen.
Duration cpu_time_of(std::span<const pid_t> threads);

}  // namespace tw::net
