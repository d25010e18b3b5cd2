#pragma once

#include <cmath>
#include <cstdint>
#include <unordered_map>

namespace tw::lab {

/// Counts values to the nearest tenth, so its size depends on their spread and not on their number.
class Distribution {
 public:
  void add(double value, std::uint64_t times = 1) {
    if (times > 0) counts_[std::llrint(value * 10)] += times;
  }
  Distribution& operator+=(const Distribution& other);

  [[nodiscard]] std::uint64_t count() const;
  /// 0 if there are none.
  [[nodiscard]] double mean() const;
  /// The least value that this share of all are at or below, or 0 if there are none.
  [[nodiscard]] double quantile(double share) const;
  /// How often each value came, by its tenths.
  [[nodiscard]] const auto& counts() const { return counts_; }

 private:
  std::unordered_map<std::int64_t, std::uint64_t> counts_;
};

}  // namespace tw::lab
