#pragma once

#include <thread>

#include "lab/mesh/interval_log.h"

namespace tw::lab {

/// Play must ride out a machine's shorter stalls, however many. Longer ones starve a relay of CPU.
inline constexpr Duration kLongStallMin = 50ms;

/// Finds when the machine itself stood still, as a virtual one does when its host takes a core away. On each
/// core that this process may use, a thread of the highest priority only sleeps, and notes when it woke late.
class StallMeter {
 public:
  StallMeter();

  /// The times at which a tick that came due can have been made late by a stall: the stall, the few
  /// milliseconds before it, and as long again after it for catching up.
  [[nodiscard]] Intervals shadows() const { return shadows_.all(); }
  /// Just the times for which some core is known to have stood still.
  [[nodiscard]] Intervals stalls() const { return stalls_.all(); }
  /// Those in which one core stood still for kLongStallMin or more at a stretch.
  [[nodiscard]] Intervals long_stalls() const { return long_stalls_.all(); }

 private:
  void watch(const std::stop_token& stop, int core);

  IntervalLog shadows_;
  IntervalLog stalls_;
  IntervalLog long_stalls_;
  std::vector<std::jthread> threads_;
};

}  // namespace tw::lab
