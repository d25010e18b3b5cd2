#include "net/clock.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

namespace tw::net {
namespace {

/// The kernel's `sched_attr`, whose header cannot be included beside the C library's.
struct SchedulerSettings {
  std::uint32_t size;
  std::uint32_t policy;
  std::uint64_t flags;
  std::int32_t nice;
  std::uint32_t priority;
  std::uint64_t slice_ns;
  std::uint64_t deadline_ns;
  std::uint64_t period_ns;
};

}  // namespace

Instant now() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Instant{to_duration(time)};
}

Duration thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return to_duration(time);
}

void sleep_until(Instant deadline) {
  if (deadline <= now()) return;
  const timespec time = to_timespec(deadline.time_since_epoch());
  while (clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &time, nullptr) == EINTR) {
  }
}

void raise_priority(int nice) {
  // On Linux these mean the calling thread alone.
  setpriority(PRIO_PROCESS, 0, std::min(getpriority(PRIO_PROCESS, 0), nice));

  // However nice the running thread is, it keeps its core for a slice of about 3 ms, unless the one that
  // wakes has a shorter slice (Linux 6.12). Ours is still long enough for a busy shard's turn.
  constexpr Duration kSlice = 1500us;
  SchedulerSettings settings{};
  if (syscall(SYS_sched_getattr, 0, &settings, sizeof settings, 0) != 0 || settings.policy != SCHED_OTHER)
    return;
  settings.slice_ns = kSlice.count();
  syscall(SYS_sched_setattr, 0, &settings, 0);
}

void use_precise_timers() {
  prctl(PR_SET_TIMERSLACK, 1UL);
}

}  // namespace tw::net
