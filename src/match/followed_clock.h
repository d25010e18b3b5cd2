#pragma once

#include <algorithm>

#include "match/clock.h"

namespace tw {

/// The most that one relay's clock gains on another's in so long: a little over the promised 3%.
constexpr Duration drift_in(Duration span) {
  return span / 32;
}

/// A standby's bound on its authority's clock. It is never ahead, since a successor's clock that was would
/// shorten windows and skip ticks. So a trunk's delay is left in, and so is all the drift that there can be.
class FollowedClock {
 public:
  FollowedClock(MatchClock clock, Instant as_of) : clock_(clock), as_of_(as_of) {}

  [[nodiscard]] MatchClock at(Instant now) const {
    return {clock_.origin + drift_in(std::max(now - as_of_, Duration{})), clock_.tick_rate};
  }

  /// By then the authority's clock had reached `tick`. If such news keeps seeming older than `age_max`, one
  /// of the two clocks has jumped or stood still.
  void see(Tick tick, Instant by, Duration age_max) {
    too_old_ = by - at(by).due(tick) > age_max ? too_old_ + 1 : 0;
    if (too_old_ > kTooOldMax) return see_afresh(tick, by);
    clock_.origin = std::min(at(by).origin, MatchClock::with(tick, by, clock_.tick_rate).origin);
    as_of_ = std::max(as_of_, by);
  }
  /// The same, of a clock that may have been set back since it was last seen.
  void see_afresh(Tick tick, Instant by) { *this = {MatchClock::with(tick, by, clock_.tick_rate), by}; }
  /// Another follower of the same clock has this bound on it.
  void take(const FollowedClock& other) {
    const Instant later = std::max(as_of_, other.as_of_);
    if (other.at(later).origin < at(later).origin) *this = other;
  }

 private:
  /// In a row. A few may have been repeated, or have waited out their authority's stall.
  static constexpr int kTooOldMax = 4;

  MatchClock clock_;
  Instant as_of_;
  int too_old_ = 0;
};

}  // namespace tw
