// Picks the frames that up::Arrival times.
#pragma once

#include <optional>
#include <utility>

#include "protocol/up.h"

namespace tw::client {

class ArrivalSampler {
 public:
  /// Every frame that comes, whether or not it is of any use.
  void take(Epoch epoch, FrameNumber frame, Instant arrived) {
    if (epoch < epoch_ || (epoch == epoch_ && frame == newest_)) return;
    if (std::exchange(epoch_, epoch) != epoch) {
      newest_ = {};
      overtaken_ = 0;
    }
    // Whether this one is picked depends only on those before it.
    if (arrived >= due_at_) {
      due_at_ = std::max(due_at_, arrived - up::Arrival::kPeriod / 2) + up::Arrival::kPeriod;
      const std::int64_t after_ms = to_ms(arrived - newest_at_);
      if (std::exchange(overtaken_, 0) >= kOvertakenMin && std::in_range<std::uint8_t>(after_ms))
        sample_ = {epoch, frame, newest_, static_cast<std::uint8_t>(after_ms)};
    }
    if (frame < newest_) return void(++overtaken_);
    newest_ = frame;
    newest_at_ = arrived;
  }

  std::optional<up::Arrival> take_sample() { return std::exchange(sample_, std::nullopt); }

 private:
  /// In one period. Fewer make little difference to a mean.
  static constexpr int kOvertakenMin = 2;

  Epoch epoch_;
  FrameNumber newest_;
  Instant newest_at_;
  Instant due_at_ = kLongAgo;
  int overtaken_ = 0;
  std::optional<up::Arrival> sample_;
};

}  // namespace tw::client
