#pragma once

#include <algorithm>

#include "base/time.h"

namespace tw {

/// The longest of the delays of the last few seconds. Starvation comes in bursts, which a mean would hide.
class RecentPeak {
 public:
  static constexpr Duration kMemory = 2s;

  void note(Duration delay, Instant now) {
    const Duration peak = at(now);
    // One that is nearly as long shows that the trouble goes on.
    if (delay < peak - peak / 4) return;
    peak_ = std::max(peak, delay);
    until_ = now + kMemory;
  }

  /// Once it is no longer fresh, it halves every half second.
  [[nodiscard]] Duration at(Instant now) const {
    if (now < until_) return peak_;
    const std::int64_t halvings = 1 + (now - until_) / 500ms;
    return halvings < 4 ? peak_ / (1 << halvings) : Duration{};
  }

 private:
  Duration peak_{};
  Instant until_ = kLongAgo;
};

}  // namespace tw
