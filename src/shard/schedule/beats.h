// The grid on which a shard's ticks lie, and how its matches are spread over that.
#pragma once

#include <algorithm>
#include <array>

#include "match/clock.h"

namespace tw {

/// A shard wakes on this grid, and puts its matches' ticks on it, so that one waking serves many. Eight
/// beats make a tick at 60 Hz.
inline constexpr MatchClock kBeats{.tick_rate = 480};
inline constexpr std::size_t kBeatsPerCycle = 8;

/// The first beat at or after an instant.
inline Instant on_the_beat(Instant when) {
  constexpr Duration kRepeat = 1s;  // Keeps the clock's arithmetic within a Tick.
  const Duration whole = when.time_since_epoch() / kRepeat * kRepeat;
  const Tick beat = kBeats.tick_at(when - whole);
  return whole + kBeats.due(kBeats.due(beat) < when - whole ? beat + 1 : beat);
}

/// Which beat of the cycle an instant is nearest to.
inline std::size_t beat_in_cycle(Instant when) {
  return kBeats.tick_at(Instant{when.time_since_epoch() % 1s} + 1ms).value % kBeatsPerCycle;
}

/// What the matches on each beat of the cycle cost. Frames are late when one beat has too much, however idle
/// the others are.
class BeatLoads {
 public:
  /// Forgets every match, so that each can be added again with its present cost.
  void recount();
  void add(Instant tick, Duration cost);
  [[nodiscard]] bool uses_every_beat() const { return std::ranges::min(costs_) > Duration{}; }

  /// A beat at or after `from` for one more match, which is counted at once. Light loads share few beats,
  /// which makes for fuller trunk datagrams, and heavy ones spread over all.
  [[nodiscard]] Instant for_new_match(Instant from);
  /// The same for a running match whose tick is `due`. Its players feel the delay, so it is a few beats at
  /// most.
  [[nodiscard]] Instant for_inherited_match(Instant due);

 private:
  std::array<Duration, kBeatsPerCycle> costs_{};
  Duration total_{};
  std::int64_t count_ = 0;
  Duration typical_ = 30us;
};

}  // namespace tw
