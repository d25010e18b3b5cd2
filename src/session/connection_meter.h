#pragma once

#include <algorithm>
#include <optional>

#include "match/entries.h"

namespace tw {

/// What the authority measures of one player's network.
class ConnectionMeter {
 public:
  void count_datagram(std::int32_t lost) {
    ++received_;
    lost_ += lost;
  }

  void time_round_trip(Duration sample, Instant now) {
    sample = std::max(sample, Duration{});
    smoothed_ = smoothed_ == kUnknown ? sample : smoothed_ + (sample - smoothed_) / 16;
    period_least_ = std::min(period_least_, sample);
    if (now < period_end_) return;
    // Jitter leaves some round trips short. Only a queue that stands lengthens them all.
    floor_ = std::min(floor_ + kFloorDrift, period_least_);
    congested_ = period_least_ > floor_ + kQueueMax;
    period_least_ = kUnknown;
    period_end_ = now + kPeriod;
  }

  [[nodiscard]] bool congested() const { return congested_; }

  [[nodiscard]] std::optional<entry::Measured> reading() const {
    if (smoothed_ == kUnknown) return std::nullopt;
    const std::int64_t lost = std::max<std::int64_t>(lost_, 0);
    return entry::Measured{
        static_cast<std::uint32_t>(to_ms(smoothed_)),
        static_cast<std::uint32_t>(1000 * lost / std::max<std::int64_t>(1, received_ + lost))};
  }

 private:
  static constexpr Duration kUnknown = 1h;
  static constexpr Duration kPeriod = 500ms;
  static constexpr Duration kQueueMax = 120ms;
  static constexpr Duration kFloorDrift =
      5ms;  ///< Each period, so that a longer route is soon taken as normal.

  std::int64_t received_ = 0;
  std::int64_t lost_ = 0;
  Duration smoothed_ = kUnknown;
  Duration floor_ = kUnknown;
  Duration period_least_ = kUnknown;
  Instant period_end_ = kLongAgo;
  bool congested_ = false;
};

}  // namespace tw
