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
  [[nodiscard]] bool take(Rate rate, Instant now, std::int64_t tokens = 1) {
    const Instant full_at = std::max(full_at_, now) + Duration{1s} * tokens / rate.per_second;
    if (full_at - now > Duration{1s} * rate.burst / rate.per_second) return false;
    full_at_ = full_at;
    return true;
  }

 private:
  Instant full_at_ = kLongAgo;
};

}  // namespace tw
