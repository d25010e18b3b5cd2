// How many of repair's requests may be with one peer at a time. It gives way to everything else, as LEDBAT
// does (RFC 6817): it shrinks at a shorter queue than any other sender keeps, whoever made that queue.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace tw::control {

class RequestWindow {
 public:
  /// `round_trip` is the least that the path is known to take.
  explicit RequestWindow(Duration round_trip) : base_(round_trip) {}

  [[nodiscard]] bool admits(std::size_t open, Instant now) const {
    return open == 0 ? now >= rested_at_ : static_cast<double>(open + 1) <= size_;
  }

  /// `held` is the peer's part of the time: mostly the wait for its disk.
  void answered(Instant sent, Duration held, Instant arrival) {
    const Duration trip = std::max(arrival - sent - held, Duration{});
    // A route that has become longer is taken as it is, after a while.
    if (arrival >= base_since_ + kBasePeriod) {
      if (base_since_ != kLongAgo) base_ = recent_base_;
      recent_base_ = trip;
      base_since_ = arrival;
    }
    base_ = std::min(base_, trip);
    recent_base_ = std::min(recent_base_, trip);

    const bool queued = trip > base_ + kQueueMax;
    if (queued || (held > kHeldMax && size_ > 1)) {
      size_ = std::max(size_ - std::min(size_, 1.0) / 2, kSizeMin);
      starting_ = false;
    } else {
      size_ = std::min(size_ + (starting_ ? 1 : kGrowth), kSizeMax);
    }
    // A window of less than one request is kept by resting between two.
    if (size_ < 1) rested_at_ = arrival + std::chrono::duration_cast<Duration>(trip * (1 / size_ - 1));
  }

  /// The losses of one burst count once.
  void lost(Instant sent, Instant now) {
    if (sent < cut_at_) return;
    cut_at_ = now;
    if (size_ > 1) size_ = std::max(size_ * kKeptAfterLoss, 1.0);
    starting_ = false;
  }

 private:
  static constexpr Duration kQueueMax = 8ms;
  static constexpr Duration kHeldMax = 40ms;
  static constexpr Duration kBasePeriod = 2min;
  static constexpr double kSizeMin = 0.125;
  static constexpr double kSizeMax = 256;
  static constexpr double kGrowth = 0.25;
  static constexpr double kKeptAfterLoss = 0.7;

  double size_ = 4;
  bool starting_ = true;
  Duration base_;
  Duration recent_base_{};
  Instant base_since_ = kLongAgo;
  Instant cut_at_ = kLongAgo;
  Instant rested_at_ = kLongAgo;
};

}  // namespace tw::control
