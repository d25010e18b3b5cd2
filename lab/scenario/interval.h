#pragma once

#include <algorithm>

#include "base/time.h"

namespace tw::lab {

struct Interval {
  Instant from;
  Instant until;

  [[nodiscard]] bool contains(Instant at) const { return from <= at && at < until; }
  [[nodiscard]] Duration length() const { return std::max(until - from, Duration{}); }
  [[nodiscard]] Interval within(const Interval& other) const {
    return {std::max(from, other.from), std::min(until, other.until)};
  }
};

}  // namespace tw::lab
