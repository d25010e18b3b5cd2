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

  /// By then the authority's clock had reached `tick`.
  void see(Tick tick, Instant by) {
    clock_.origin = std::min(at(by).origin, MatchClock::with(tick, by, clock_.tick_rate).origin);
    as_of_ = std::max(as_of_, by);
  }
  /// The same, of a clock that may have been set back since it was last seen.
  void see_afresh(Tick tick, Instant by) { *this = {MatchClock::with(tick, by, clock_.tick_rate), by}; }

 private:
  MatchClock clock_;
  Instant as_of_;
};

}  // namespace tw
