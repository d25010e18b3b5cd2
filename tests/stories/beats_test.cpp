#include "shard/schedule/beats.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tw {
namespace {

constexpr Instant kStart{1h};

TEST(Beats, AnInheritedMatchKeepsItsBeatOnAQuietShard) {
  BeatLoads loads;
  loads.add(kStart, 100us);
  EXPECT_EQ(loads.for_inherited_match(kStart), kStart);
}

TEST(Beats, MatchesInheritedOnOneBeatAreSpreadOverTheNextFew) {
  BeatLoads loads;
  loads.add(kStart, 200us);
  loads.recount();
  std::array<int, kBeatsPerCycle> counts{};
  for (int match = 0; match < 20; ++match) {
    const Instant tick = loads.for_inherited_match(kStart);
    EXPECT_GE(tick, kStart);
    EXPECT_LT(tick, kStart + 7ms);
    ++counts[beat_in_cycle(tick)];
  }
  EXPECT_EQ(std::ranges::max(counts), 5);
}

}  // namespace
}  // namespace tw
