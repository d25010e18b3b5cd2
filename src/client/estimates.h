// Running figures of noisy durations, each a few instructions to update.
#pragma once

#include <algorithm>
#include <array>

#include "base/ids.h"
#include "base/time.h"

namespace tw::client {

/// Converts between ticks and time with no rounding that could add up.
class TickRate {
 public:
  explicit TickRate(std::uint32_t per_second) : per_second_(per_second), period_(Duration{1s} / per_second) {}

  [[nodiscard]] std::uint32_t per_second() const { return per_second_; }
  [[nodiscard]] Duration period() const { return period_; }
  [[nodiscard]] Duration time_of(Tick tick) const { return Duration{1s} * tick.value / per_second_; }

  /// The last tick whose time_of is no later than `time`.
  [[nodiscard]] Tick tick_at(Duration time) const {
    const Duration bounded = std::clamp(time, Duration{}, time_of(Tick{~std::uint32_t{0} - 1}));
    return Tick{static_cast<std::uint32_t>(((bounded + 1ns) * per_second_ - 1ns) / 1s)};
  }

 private:
  std::uint32_t per_second_;
  Duration period_;
};

/// How long something usually takes, and so when it is overdue.
class Expectation {
 public:
  explicit Expectation(Duration guess) : mean_(guess) {}

  void add(Duration sample) {
    const Duration error = std::min(sample - mean_, kOutlier);
    mean_ += error / 16;
    deviation_ += (std::chrono::abs(error) - deviation_) / 16;
  }

  /// The usual time, plus an allowance for jitter of between `least` and `most`.
  [[nodiscard]] Duration limit(Duration least, Duration most) const {
    return mean_ + std::clamp(4 * deviation_, least, most);
  }

 private:
  /// A longer delay counts as this, or one outage would hide the next.
  static constexpr Duration kOutlier = 40ms;

  Duration mean_;
  Duration deviation_{};
};

/// The median of a path's last few round trips, which one stall cannot move.
class RoundTrips {
 public:
  static constexpr std::size_t kKept = 5;

  void add(Duration sample) {
    samples_[count_++ % kKept] = sample;
    auto sorted = samples_;
    const std::size_t size = std::min(count_, kKept);
    std::fill(sorted.begin() + size, sorted.end(), Duration::max());
    std::ranges::sort(sorted);
    median_ = sorted[(size - 1) / 2];
    spread_ = sorted[size * 3 / 4] - sorted[size / 4];
  }

  [[nodiscard]] std::size_t count() const { return count_; }
  [[nodiscard]] Duration median() const { return median_; }
  /// Between the quartiles.
  [[nodiscard]] Duration spread() const { return spread_; }

 private:
  std::size_t count_ = 0;
  Duration median_{};
  Duration spread_{};
  std::array<Duration, kKept> samples_{};
};

}  // namespace tw::client
