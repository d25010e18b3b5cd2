// Puts a shard's thread ahead of all others on its core, for as long as that starves none of them.
#pragma once

#include <atomic>

#include "base/time.h"
#include "relay/deafness.h"

namespace tw {

/// However nice the other threads are, the kernel's fair scheduler sooner or later gives one a slice of 4 ms,
/// and a frame may be no later than that. So a shard runs in real time, if the process may. It rests for a
/// part of its time however much it has to do, and steps back once the control thread goes unserved.
///
/// The kernel may receive in ordinary threads too, and a packet that waits for one is stamped late. If all
/// packets wait, the shard stays out of real time. If some do, it steps back whenever it sleeps too little.
class Precedence {
 public:
  /// Low, so that the kernel's own real-time threads go first. The shard's games have the one below.
  static constexpr int kPriority = 2;
  /// Out of real time. It leaves an ordinary thread a third of the core.
  static constexpr int kNice = -3;

  /// From the control thread, on each of its turns.
  void renew(Instant now) { renewed_.store(now, std::memory_order_relaxed); }
  /// From the control thread too: see Deafness.
  void note_kernel_work(double cores) { kernel_work_.store(cores, std::memory_order_relaxed); }

  // The rest is for the shard's thread.

  void hear(Instant arrival) { deafness_.hear(arrival); }
  /// For each sleep or rest, as it was meant.
  void slept(Instant from, Instant until);
  /// After each turn. Says how long it must now leave its core to others.
  [[nodiscard]] Duration review(Instant now);
  [[nodiscard]] bool is_held() const { return held_; }

 private:
  std::atomic<Instant> renewed_ = kLongAgo;
  std::atomic<double> kernel_work_ = Deafness::kUnknownWork;
  Deafness deafness_;
  bool held_ = false;
  Instant next_try_ = kLongAgo;
  Instant next_look_ = kLongAgo;  ///< Only in real time can it learn that it is deaf no more.
  Instant reviewed_ = kLongAgo;
  Duration slept_{};  ///< Since then.
  Duration rest_owed_{};
  Duration owed_to_kernel_{};
};

}  // namespace tw
