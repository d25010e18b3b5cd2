// What a match costs its shard, smoothed, and how often the shard has chosen to make its frames.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace tw {

class Pace {
 public:
  explicit Pace(std::uint64_t lot) : phase_(static_cast<std::uint16_t>(lot % kCycle)) {}

  std::uint8_t stride = 1;  ///< A frame is made every so many ticks.

  /// Once for each run of ticks that has come due. Matches that are thinned together must not make their
  /// frames together, so each has a phase of its own, which a change of stride keeps.
  [[nodiscard]] bool is_frame_due(std::int64_t ticks) {
    const std::int64_t reached = phase_after(ticks);
    phase_ = static_cast<std::uint16_t>(reached % kCycle);
    return reached >= kCycle;
  }

  /// What that would say.
  [[nodiscard]] bool will_frame_be_due(std::int64_t ticks) const { return phase_after(ticks) >= kCycle; }

  void made_frame(std::int64_t steps, std::int64_t replayed) {
    unpaid_steps_ = steps;
    replayed_ticks_ += (static_cast<double>(replayed) - replayed_ticks_) / 16;
  }

  /// An average that is far too high ages by ticks and not by frames. Or the large frames that follow an
  /// outage would keep a thinned match thinned for a second after they were over.
  void sent(std::size_t bytes) {
    const double change = static_cast<double>(bytes) - frame_bytes_;
    frame_bytes_ += change * (change < -frame_bytes_ / 3 ? stride : 1) / 8;
  }

  /// What its last turn took.
  void charge(Duration cost) {
    const std::int64_t steps = std::exchange(unpaid_steps_, 0);
    if (steps == 0) return;
    // One slow turn may only have been preempted.
    const Duration each = std::clamp((cost - kOwnFrameCost) / steps, Duration{}, 4 * step_cost_ + 20us);
    step_cost_ += (each - step_cost_) / 8;
  }

  /// The part of that which its steps took at the game host.
  void spent_in_batch(Duration time) {
    time_in_batch_ += (std::min<Duration>(time, 4 * time_in_batch_ + 20us) - time_in_batch_) / 8;
  }
  [[nodiscard]] Duration time_in_batch() const { return time_in_batch_; }

  /// It rewinds far and often, so it waits for the matches that do not.
  [[nodiscard]] bool stormy() const { return replayed_ticks_ > 2; }

  /// A longer stride spreads the frame and the replay over more ticks. Each tick is still stepped once.
  [[nodiscard]] Duration time_per_frame() const {
    return kOwnFrameCost + kKernelFrameCost +
           std::chrono::duration_cast<Duration>(step_cost_ * replayed_ticks_);
  }
  [[nodiscard]] Duration time_per_tick() const { return step_cost_ + time_per_frame(); }
  [[nodiscard]] double bytes_per_frame() const { return frame_bytes_; }

 private:
  /// Typical for ten players. They only have to rank matches: the shard's load is measured.
  static constexpr Duration kOwnFrameCost = 10us;
  static constexpr Duration kKernelFrameCost = 20us;
  /// Every stride divides it.
  static constexpr std::int64_t kCycle = 420;

  [[nodiscard]] std::int64_t phase_after(std::int64_t ticks) const {
    return phase_ + ticks * kCycle / stride;
  }

  std::uint16_t phase_;
  Duration step_cost_{};
  Duration time_in_batch_{};
  double replayed_ticks_ = 0;
  double frame_bytes_ = 0;
  std::int64_t unpaid_steps_ = 0;
};

}  // namespace tw
