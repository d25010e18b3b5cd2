#pragma once

#include <cmath>
#include <cstdint>

#include "base/time.h"

namespace tw::lab {

/// Seeded randomness in eight bytes (SplitMix64). The standard distributions differ from one library to
/// the next, and a seed must mean the same everywhere, so the few that the lab needs are here.
class Dice {
 public:
  explicit Dice(std::uint64_t seed) : state_(seed) {}

  std::uint64_t next() {
    std::uint64_t word = state_ += 0x9e3779b97f4a7c15;
    word = (word ^ (word >> 30)) * 0xbf58476d1ce4e5b9;
    word = (word ^ (word >> 27)) * 0x94d049bb133111eb;
    return word ^ (word >> 31);
  }

  /// In [0, 1).
  double unit() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  bool chance(double probability) { return probability > 0 && unit() < probability; }
  /// In [0, count).
  std::size_t below(std::size_t count) {
    return static_cast<std::size_t>(unit() * static_cast<double>(count));
  }
  Duration between(Duration low, Duration high) { return low + scaled(high - low, unit()); }
  /// The wait for the next of a series of independent events.
  Duration exponential(Duration mean) { return scaled(mean, -std::log1p(-unit())); }

  /// One of `items`, which must not be empty, in proportion to its `weight`.
  const auto& pick(const auto& items, auto weight) {
    double total = 0;
    for (const auto& item : items) total += item.*weight;
    double left = unit() * total;
    for (const auto& item : items) {
      left -= item.*weight;
      if (left < 0) return item;
    }
    return items.back();
  }

 private:
  static Duration scaled(Duration duration, double factor) {
    return std::chrono::duration_cast<Duration>(duration * factor);
  }

  std::uint64_t state_;
};

}  // namespace tw::lab
