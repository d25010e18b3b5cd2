// The shell's view of the boot-time clock.
#pragma once

#include <ctime>

#include "base/time.h"

namespace tw::net {

Instant now();

/// What the calling thread has used so far.
Duration thread_cpu_time();

/// Returns at once if `deadline` has passed. Signals do not cut it short.
void sleep_until(Instant deadline);

/// Asks the kernel not to delay this thread's wake-ups in order to group them with others.
void use_precise_timers();

/// Puts this thread ahead of ordinary ones that want its core: further, if the process has CAP_SYS_NICE.
void raise_priority(int nice = -10);

constexpr Duration to_duration(const timespec& time) {
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

constexpr timespec to_timespec(Duration duration) {
  return {.tv_sec = duration / 1s, .tv_nsec = (duration % 1s).count()};
}

}  // namespace tw::net
