// What the kernel says that cores and threads have done with their time.
#pragma once

#include <pthread.h>

#include <istream>
#include <map>

#include "base/time.h"

namespace tw::net {

/// Totals since boot, in steps of 10 ms.
struct CoreTimes {
  Duration idle{};  ///< Measured, where the rest is sampled. An interrupt ends it.
  Duration user{};  ///< Outside the kernel, in any thread.
};

/// By core number, from the text of /proc/stat.
std::map<int, CoreTimes> read_core_times(std::istream& stat);

/// A running thread's part of CoreTimes::user, from the same samples.
Duration user_time_of(pthread_t thread);

}  // namespace tw::net
