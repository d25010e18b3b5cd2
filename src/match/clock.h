#pragma once

#include "base/ids.h"
#include "base/time.h"

namespace tw {

/// When each tick is due, on one relay's clock.
struct MatchClock {
  Instant origin;  ///< When tick 0 was.
  std::int64_t tick_rate = 1;

  static constexpr std::int64_t kSecond = Duration{1s}.count();

  /// The clock on which `tick` is due at `when`.
  static MatchClock with(Tick tick, Instant when, std::int64_t tick_rate) {
    return {when - MatchClock{{}, tick_rate}.due(tick).time_since_epoch(), tick_rate};
  }

  [[nodiscard]] Instant due(Tick tick) const {
    return origin + Duration{(tick.value * kSecond + tick_rate - 1) / tick_rate};
  }

  /// `when < due(tick)`, without its division.
  [[nodiscard]] bool is_before(Instant when, Tick tick) const {
    return when < origin || (when - origin).count() * tick_rate < tick.value * kSecond;
  }

  /// The newest tick that is due.
  [[nodiscard]] Tick tick_at(Instant when) const {
    return when <= origin ? Tick{} : Tick{} + (when - origin).count() * tick_rate / kSecond;
  }

  [[nodiscard]] std::int64_t ticks_in(Duration duration) const {
    return duration.count() * tick_rate / kSecond;
  }
};

}  // namespace tw
