#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace tw {

struct Rate {
  std::int64_t per_second;
  std::int64_t burst;
};

/// A rate limit kept as one instant: when the bucket will be full again. It starts full.
class TokenBucket {
 public:
  /// Some tokens and a whole burst, as the times that they take to come back. Keep one to save the divisions.
  struct Price {
    explicit constexpr Price(Rate rate, std::int64_t count = 1)
        : tokens(Duration{1s} * count / rate.per_second),
          burst(Duration{1s} * rate.burst / rate.per_second) {}

    Duration tokens;
    Duration burst;
  };

  [[nodiscard]] bool take(Rate rate, Instant now, std::int64_t tokens = 1) {
    return pay(Price(rate, tokens), now);
  }
  [[nodiscard]] bool pay(Price price, Instant now) {
    const Instant full_at = std::max(full_at_, now) + price.tokens;
    if (full_at - now > price.burst) return false;
    full_at_ = full_at;
    return true;
  }

 private:
  Instant full_at_ = kLongAgo;
};

}  // namespace tw
