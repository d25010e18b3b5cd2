// Puts a shard's thread ahead of all others on its core, for as long as that starves none of them.
#pragma once

#include <atomic>

#include "base/time.h"

namespace tw {

/// However nice the other threads are, the kernel's fair scheduler sooner or later gives one a slice of 4 ms,
/// and a frame may be no later than that. So a shard runs in real time, if the
/// process may. Two things keep it from holding a core: it rests
/// for a part of its time however much it has to do, and it steps back once the control thread goes unserved.
class Precedence {
 public:
  /// From the control thread, on each of its turns.
  void renew(Instant now) { renewed_.store(now, std::memory_order_relaxed); }

  // The rest is for the shard's thread.

  /// After each turn, before which it had `slept`. Says how long it must now leave its core to others.
  [[nodiscard]] Duration review(Instant now, Duration slept);
  [[nodiscard]] bool is_held() const { return held_; }

 private:
  std::atomic<Instant> renewed_ = kLongAgo;
  bool held_ = false;
  Instant next_try_ = kLongAgo;
  Instant reviewed_ = kLongAgo;
  Duration rest_owed_{};
};

}  // namespace tw
