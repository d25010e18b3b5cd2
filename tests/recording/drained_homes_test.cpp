// A match is recorded while drains have left it too few homes.
#include "tests/recording/recorded.h"

namespace tw::sim {
namespace {

Layout three_sites_of_two() {
  Layout layout = region();
  layout.sites.resize(3);
  for (auto& site : layout.sites) site.relays = 2;
  return layout;
}

TEST(DrainedHomes, HoldUpNoDrainOfASeat) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Recorded story(three_sites_of_two(), seed);
    Fixture& match = story.play_recorded();
    for (std::size_t rank = 0; rank < 3; ++rank) {
      ASSERT_NO_FATAL_FAILURE(story.retire({story.home(match, rank)})) << seed;
      story.run_for(1s);
    }
    story.finish(match);
    story.run_for(3s);
    EXPECT_EQ(story.verify(match, match.authority()), std::nullopt) << seed;
  }
}

TEST(DrainedHomes, LeaveNoPieceOnOneSite) {
  Recorded story(three_sites_of_two());
  Fixture& match = story.play_recorded();
  story.run_for(10s);
  for (const std::size_t rank : {0, 1}) {
    Machine& home = *story.machines[story.home(match, rank)];
    home.drain();
    ASSERT_TRUE(story.run_until([&] { return !home.is_running(); }, 15s));
  }
  story.run_for(60s);
  story.finish(match);
  story.lose_with_its_disk(story.home(match, 2), kForGood);
  for (const std::size_t rank : {0, 1}) story.machines[story.home(match, rank)]->start();
  story.run_for(40s);
  EXPECT_EQ(story.verify(match, story.home(match, 0)), std::nullopt);
}

}  // namespace
}  // namespace tw::sim
