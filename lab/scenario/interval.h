#pragma once

#include <algorithm>
#include <vector>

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

/// In order, and apart.
using Intervals = std::vector<Interval>;

inline bool any_contains(const Intervals& intervals, Instant at) {
  const auto found = std::ranges::upper_bound(intervals, at, {}, &Interval::until);
  return found != intervals.end() && found->contains(at);
}

}  // namespace tw::lab
