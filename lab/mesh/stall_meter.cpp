#include "lab/mesh/stall_meter.h"

#include <sched.h>

#include "lab/mesh/confinement.h"
#include "net/clock.h"

namespace tw::lab {
namespace {

constexpr Duration kSleep = 2ms;
/// A stall may have begun a whole sleep earlier, so one of 4 ms is never missed.
constexpr Duration kLateMin = 2ms;
/// A relay that needs longer than this to catch up has itself to blame.
constexpr Duration kCatchUpMax = 100ms;

void take_core(int core) {
  cpu_set_t only{};
  CPU_SET(core, &only);
  sched_setaffinity(0, sizeof only, &only);
  const sched_param highest{sched_get_priority_max(SCHED_FIFO)};
  if (sched_setscheduler(0, SCHED_FIFO, &highest) != 0) net::raise_priority();
  net::use_precise_timers();
}

}  // namespace

StallMeter::StallMeter() {
  for (const int core : own_cores()) {
    threads_.emplace_back([this, core](const std::stop_token& stop) { watch(stop, core); });
  }
}

void StallMeter::watch(const std::stop_token& stop, int core) {
  pthread_setname_np(pthread_self(), "lab-stalls");
  take_core(core);
  for (Instant asleep = net::now(); !stop.stop_requested();) {
    net::sleep_until(asleep + kSleep);
    const Instant awake = net::now();
    const Duration late = awake - asleep - kSleep;
    if (late >= kLateMin) {
      shadows_.note({asleep - kSleep, awake + std::min(late, kCatchUpMax)});
      stalls_.note({awake - late, awake});
    }
    if (late >= kLongStallMin) long_stalls_.note({awake - late, awake});
    asleep = awake;
  }
}

}  // namespace tw::lab
