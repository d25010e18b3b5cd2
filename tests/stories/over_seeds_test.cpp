#include <set>

#include "tests/stories/story.h"

namespace tw::sim {
namespace {

/// Returns how many seeds were tried.
std::size_t miss_at_first(std::size_t misses) {
  std::set<std::uint64_t> seeds;
  over_seeds([&] {
    seeds.insert(shifted(1));
    MISSES_AT_MOST(2) EXPECT_GT(seeds.size(), misses);
  });
  return seeds.size();
}

TEST(OverSeeds, AFigureMustHoldThreeTimes) {
  EXPECT_EQ(miss_at_first(0), 3U);
  EXPECT_EQ(miss_at_first(2), 5U);
}

TEST(OverSeeds, OneMissTooManyFails) {
  EXPECT_NONFATAL_FAILURE(miss_at_first(3), "Missed on 3 seeds of 3");
}

TEST(OverSeeds, ABrokenPromiseIsNeverJustAMiss) {
  int runs = 0;
  const auto story = [&] {
    MISSES_AT_MOST(2) {
      Story broken;
      if (++runs == 1) broken.failures.add("window", "planted");
    }
  };
  EXPECT_NONFATAL_FAILURE(over_seeds(story), "planted");
}

TEST(OverSeeds, NorIsItTakenForAKnownBug) {
  const auto story = [] { KNOWN_BUG_ON_SOME_SEED("another") Story().failures.add("window", "planted"); };
  EXPECT_NONFATAL_FAILURE(over_seeds(story), "planted");
}

TEST(OverSeeds, AKnownBugIsSoughtUntilItShows) {
  int runs = 0;
  over_seeds([&] { KNOWN_BUG_ON_SOME_SEED("planted") EXPECT_LT(++runs, 7); });
  EXPECT_EQ(runs, 7);
  const auto mended = [&] { KNOWN_BUG_ON_SOME_SEED("planted") EXPECT_GT(runs, 0); };
  EXPECT_NONFATAL_FAILURE(over_seeds(mended), "shows on none");
}

}  // namespace
}  // namespace tw::sim
