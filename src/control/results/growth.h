// How fast the results on a disk have been growing, over the last day at most.
#pragma once

#include <cstdint>
#include <deque>

#include "base/time.h"

namespace tw::control {

class Growth {
 public:
  void note(std::uint64_t used_bytes, Instant now) {
    latest_ = {now, used_bytes};
    if (samples_.empty() || now >= samples_.back().at + kSamplePeriod) samples_.push_back(latest_);
    if (samples_.size() > kSamplesMax) samples_.pop_front();
  }
  /// What came so far says nothing of what will.
  void restart() { samples_.clear(); }

  /// 0 if they have not, or it is too soon to say.
  [[nodiscard]] double bytes_per_day() const {
    if (samples_.empty()) return 0;
    const Sample& first = samples_.front();
    if (latest_.at < first.at + kSpanMin || latest_.bytes <= first.bytes) return 0;
    return static_cast<double>(latest_.bytes - first.bytes) *
           (std::chrono::duration<double>(24h) / (latest_.at - first.at));
  }

 private:
  static constexpr Duration kSpanMin = 1min;
  static constexpr Duration kSamplePeriod = 1h;
  static constexpr std::size_t kSamplesMax = 25;

  struct Sample {
    Instant at;
    std::uint64_t bytes = 0;
  };

  std::deque<Sample> samples_;
  Sample latest_;
};

}  // namespace tw::control
