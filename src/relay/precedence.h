// Puts a shard's thread ahead of all others on its core, for as long as that starves none of them.
#pragma once

#include <atomic>

#include "base/time.h"

namespace tw {

/// However nice the other threads are, the kernel's fair scheduler sooner or later gives one a slice of 4 ms,
/// and a frame may be no later than that. So a shard runs in real time, if the process may. But the kernel
/// may receive in ordinary threads, which no look can be sure to find, and a packet that waits for one is
/// stamped late. So a shard steps back whenever it sleeps for less than half of its time, or the control
/// thread goes unserved. See journal/F343-a-shard-starves-its-receiver.md.
class Precedence {
 public:
  /// Out of real time. It leaves an ordinary thread a third of the core.
  static constexpr int kNice = -3;

  /// From the control thread, on each of its turns.
  void renew(Instant now) { renewed_.store(now, std::memory_order_relaxed); }

  // The rest is for the shard's thread.

  /// After each turn, with all the sleep that it has asked for so far.
  void review(Instant now, Duration slept_in_all);
  /// Whether it is in real time while it sleeps enough.
  [[nodiscard]] bool is_allowed() const { return allowed_; }

 private:
  std::atomic<Instant> renewed_ = kLongAgo;
  bool allowed_ = false;
  bool held_ = false;
  Instant next_try_ = kLongAgo;
  Instant reviewed_ = kLongAgo;
  Duration slept_{};
  Duration sleep_owed_{};
};

}  // namespace tw
