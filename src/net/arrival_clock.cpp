#include "net/arrival_clock.h"

#include "net/clock.h"

namespace tw::net {

ArrivalClock::Reading ArrivalClock::read() {
  constexpr int kAttempts = 4;
  for (int attempt = 1;; ++attempt) {
    const Instant before = now();
    timespec wall{};
    clock_gettime(CLOCK_REALTIME, &wall);
    const Instant after = now();
    // A thread that lost its core between the readings would mistake the delay for a jump.
    if (after - before < kJumpMin / 2 || attempt == kAttempts) return {after, to_duration(wall)};
  }
}

}  // namespace tw::net
