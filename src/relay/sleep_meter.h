// How much of a shard's sleep is not spare, because the kernel is receiving its packets on its core.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"

namespace tw {

/// Interrupts and polling threads are charged to no thread of ours, and only the core's idle time shows them.
/// Other programs' own code on that core does not count: the shard can take that time from them.
class SleepMeter {
 public:
  /// Readings come in steps of 10 ms, so a shorter one would be mostly noise.
  static constexpr Duration kPeriod = 250ms;

  /// Running totals.
  struct Reading {
    Instant now;
    Duration slept;        ///< By the shard.
    Duration idle;         ///< By its core.
    Duration others_user;  ///< What other threads ran on its core, outside the kernel.
  };

  void note(const Reading& reading) {
    const std::optional<Reading> before = std::exchange(last_, reading);
    if (!before) return;
    const Duration slept = reading.slept - before->slept;
    const Duration free = (reading.idle - before->idle) + (reading.others_user - before->others_user);
    const auto smooth = [](Duration& mean, Duration latest) { mean += (latest - mean) / 3; };
    smooth(slept_, slept);
    smooth(awake_, reading.now - before->now - slept);
    smooth(taken_, slept - free);
  }

  /// From 0 to 1.
  [[nodiscard]] double taken_share() const {
    // Receiving a packet costs less than serving it. Any more is some other program's system calls.
    const Duration taken = std::min({taken_, awake_, slept_});
    return taken > Duration{} ? static_cast<double>(taken.count()) / static_cast<double>(slept_.count()) : 0;
  }

 private:
  std::optional<Reading> last_;
  Duration slept_{};
  Duration awake_{};
  Duration taken_{};
};

}  // namespace tw
