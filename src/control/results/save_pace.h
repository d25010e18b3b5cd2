// How fast results may leave for their homes. All of a relay's matches may end at once, and their results
// share its link with the last ticks of those, and with the matches that play on.
#pragma once

#include <algorithm>
#include <cmath>

#include "exchange/exchange.h"

namespace tw::control {

/// The rate begins at a small share of the link. It grows while results wait, until the link shows a queue.
class SavePace {
 public:
  void note(const report::Load& load, std::size_t threads, Instant now) {
    least_ = std::max(kLinkShare * static_cast<double>(load.link_proven_bytes_per_s * threads), kRateMin);
    if (load.link_queueing > kQueueBorne) queued_at_ = now;
  }

  void beat(Instant now) {
    const double elapsed = to_seconds(std::min(now - std::exchange(beat_at_, now), kDoubling));
    const bool queued = now < queued_at_ + report::kLoadPeriod * 3 / 2;
    const bool grows = std::exchange(was_short_, false) && !queued;
    rate_ = std::max(rate_ * std::exp2((grows ? elapsed : -elapsed) / to_seconds(kDoubling)), least_);
    const double earned = rate_ * elapsed * (queued ? kShareWhileQueued : 1);
    credit_ = std::min(credit_ + earned, std::max(earned, kBurstBytes));
  }

  /// A result goes whole while there is any credit, so a large one is not starved.
  [[nodiscard]] bool admits() {
    was_short_ = was_short_ || credit_ <= 0;
    return credit_ > 0;
  }
  /// Nor does it hold up the next for long.
  void charge(std::uint64_t bytes) {
    credit_ = std::max(credit_ - static_cast<double>(bytes), -rate_ * to_seconds(kDoubling));
  }

 private:
  static constexpr double kLinkShare = 0.1;
  static constexpr double kRateMin = 100'000;  ///< Bytes a second.
  static constexpr double kShareWhileQueued = 0.25;
  static constexpr double kBurstBytes = 16'000;
  static constexpr Duration kQueueBorne = 5ms;
  static constexpr Duration kDoubling = 200ms;

  double least_ = kRateMin;
  double rate_ = kRateMin;
  double credit_ = kBurstBytes;
  bool was_short_ = false;
  Instant beat_at_ = kLongAgo;
  Instant queued_at_ = kLongAgo;
};

}  // namespace tw::control
