// Puts a shard's thread ahead of all others on its core, for as long as that starves none of them.
#pragma once

#include <atomic>
#include <optional>

#include "base/time.h"

namespace tw {

/// However nice the other threads are, the kernel's fair scheduler sooner or later gives one a slice of 4 ms,
/// and a frame may be no later than that. So a shard runs in real time, if the process may. It rests for a
/// part of its time however much it has to do. It rests for more while the control thread is late, and steps
/// back if that does not help.
///
/// The kernel may receive in ordinary threads too, and a packet that waits for one is stamped late. So the
/// shard has real time only while those are seen to have next to nothing to do, which its rests then serve.
/// See journal/F343-a-shard-starves-its-receiver.md.
class Precedence {
 public:
  /// Low, so that the kernel's own real-time threads go first. The shard's games have the one below.
  static constexpr int kPriority = 2;
  /// Out of real time. It leaves an ordinary thread a third of the core.
  static constexpr int kNice = -3;

  /// From the control thread, on each of its turns.
  void renew(Instant now) { renewed_.store(now, std::memory_order_relaxed); }
  /// From the control thread too: what KernelReceivers has last found, for each shard.
  void note_kernel_work(std::optional<double> cores);

  // The rest is for the shard's thread.

  /// For each sleep or rest, as it was meant.
  void slept(Duration span) { slept_ += span; }
  /// After each turn. Says how long it must now leave its core to others.
  [[nodiscard]] Duration review(Instant now);
  [[nodiscard]] bool is_held() const { return held_; }

 private:
  std::atomic<Instant> renewed_ = kLongAgo;
  std::optional<double> kernel_work_;  ///< Smoothed. It is the control thread's.
  std::atomic<bool> kernel_is_idle_ = false;
  bool held_ = false;
  Instant next_try_ = kLongAgo;
  Instant reviewed_ = kLongAgo;
  Duration slept_{};  ///< Since then.
  Duration rest_owed_{};
};

}  // namespace tw
