#include "shard/schedule/beats.h"

#include <algorithm>

namespace tw {
namespace {

/// Small, since heirs keep near their matches' beats: if every relay favoured the same few, a failure would
/// pile two relays' matches on them.
constexpr Duration kFilled = 200us;
/// An inherited match keeps a beat that has less than this.
constexpr Duration kCrowded = 400us;
constexpr int kDelayBeatsMax = 3;

}  // namespace

void BeatLoads::recount() {
  if (count_ > 0) typical_ = total_ / count_;
  costs_ = {};
  total_ = {};
  count_ = 0;
}

void BeatLoads::add(Instant tick, Duration cost) {
  // One that is cheap may only be waiting for its players.
  costs_[beat_in_cycle(tick)] += std::max(cost, typical_);
  total_ += cost;
  ++count_;
}

Instant BeatLoads::for_new_match(Instant from) {
  // Far apart first, so that one beat's work does not run into the next's.
  constexpr std::array<std::size_t, kBeatsPerCycle> kFillingOrder{0, 4, 2, 6, 1, 5, 3, 7};
  const std::size_t beat = std::ranges::min(
      kFillingOrder, {}, [&](std::size_t at) { return std::max(costs_[at] + 1ns, kFilled); });
  costs_[beat] += typical_;

  Instant tick = on_the_beat(from);
  while (beat_in_cycle(tick) != beat) tick = on_the_beat(tick + 1ns);
  return tick;
}

Instant BeatLoads::for_inherited_match(Instant due) {
  const auto crowding = [&](Instant tick) { return std::max(costs_[beat_in_cycle(tick)], kCrowded); };
  Instant best = on_the_beat(due);
  Instant later = best;
  for (int beats = 0; beats < kDelayBeatsMax; ++beats) {
    later = on_the_beat(later + 1ns);
    if (crowding(later) < crowding(best)) best = later;
  }
  costs_[beat_in_cycle(best)] += typical_;
  return best;
}

}  // namespace tw
