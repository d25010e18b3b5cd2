#include "net/clock.h"

#include <sys/prctl.h>
#include <sys/resource.h>

#include <cerrno>

namespace tw::net {

Instant now() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Instant{to_duration(time)};
}

void sleep_until(Instant deadline) {
  if (deadline <= now()) return;
  const timespec time = to_timespec(deadline.time_since_epoch());
  while (clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &time, nullptr) == EINTR) {
  }
}

void raise_priority() {
  constexpr int kNiceSteps = 10;
  // On Linux these mean the calling thread alone.
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) - kNiceSteps);
}

void use_precise_timers() {
  prctl(PR_SET_TIMERSLACK, 1UL);
}

}  // namespace tw::net
