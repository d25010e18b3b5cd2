// The least pace of a client's events, however full its line is.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace tw {

/// A state can be skipped and an event cannot, so events do not settle for a fair share of a full line. They
/// go half as fast again as they were emitted, and lost ones go again, within some multiple of the bytes that
/// are arriving.
class EventFloor {
 public:
  /// With no receipt for longer than this.
  static constexpr Duration kOutage = 1s;

  void take_arrival(std::size_t bytes, Instant now) {
    arriving_ += static_cast<double>(bytes) / to_seconds(kMemory);
    // What falls behind in an outage says nothing of the line's width.
    if (now - std::exchange(arrived_at_, now) > kOutage) least_lag_ = kNoLag;
  }

  /// `unsent` is the match's time of the first event that has not gone, and `lag` is its age. `gain` times
  /// what arrives may go.
  void begin_turn(Duration span, Duration unsent, Duration lag, double gain, Instant now) {
    arriving_ *= 1 - std::min(to_seconds(span) / to_seconds(kMemory), 1.0);
    credit_ = std::min(credit_, 0.0) + (gain * arriving_ + kBytesPerSMin) * to_seconds(span);
    due_ = std::clamp(due_, unsent - kMemory, unsent) + span * 3 / 2;
    least_lag_ = is_resting(now) ? kNoLag : std::min(least_lag_, lag);
    if (lag > least_lag_ + kLagAddedMax) rests_until_ = now + kRest;
  }

  /// Bytes a second, and never 0.
  [[nodiscard]] std::int64_t arriving() const {
    return static_cast<std::int64_t>(std::max(arriving_, kBytesPerSMin));
  }
  [[nodiscard]] bool is_resting(Instant now) const { return now < rests_until_; }
  [[nodiscard]] bool has_credit() const { return credit_ > 0; }
  [[nodiscard]] bool allows_repeat(Instant now) const { return has_credit() && !is_resting(now); }
  [[nodiscard]] bool allows(Duration unsent, Instant now) const {
    return unsent <= due_ && allows_repeat(now);
  }
  /// Also for what the floor did not have to allow.
  void sent(std::size_t bytes) { credit_ -= credit_ > 0 ? static_cast<double>(bytes) : 0; }
  void sent_new(Duration emitted) { due_ = std::max(due_, emitted); }

 private:
  static constexpr Duration kMemory = 500ms;
  static constexpr double kBytesPerSMin = 4'000;
  /// Events that fall this much further behind even so do not fit the line, and leave it to the states again.
  static constexpr Duration kLagAddedMax = 4s;
  static constexpr Duration kRest = 20s;
  static constexpr Duration kNoLag = 24h;

  double arriving_ = 0;  ///< Bytes a second.
  double credit_ = 0;
  Duration due_{};  ///< Events up to this time of the match may go.
  Duration least_lag_ = kNoLag;
  Instant arrived_at_ = kLongAgo;
  Instant rests_until_ = kLongAgo;
};

}  // namespace tw
