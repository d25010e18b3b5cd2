// Frames that leave an authority and never arrive. The games are slow, since there each try costs the most.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

Layout slow(Layout layout) {
  layout.rules.tick_rate = 20;
  return layout;
}

TEST(LostFrames, AMuteAuthorityReachesAPlayerWhoIsStillTryingItsInterfaces) {
  Layout layout = slow(region());
  layout.egress_bytes_per_s = 8000;
  Story story(layout);
  MatchPlan plan = wired(4);
  plan.entrants[0].access.delay = 30ms;
  plan.entrants[0].habits.interfaces = 2;
  Fixture& match = story.play(plan);
  fault::isolate(story, match.authority(), kForGood, fault::From::kPlayers, fault::Way::kOutOnly);
  story.run_for(2s);
  EXPECT_LT(match.players[0]->experience().longest_gap, 400ms);
  story.conclude();
}

Duration longest_gap_behind_a_shallow_buffer(std::uint64_t seed, Duration crash_after) {
  Layout layout = slow(region());
  layout.rules.ballast_bytes = 2500;
  Story story(layout, seed);
  for (const auto& machine : story.machines) story.network.set_line(machine->node(), {6e6, 22ms});
  Fixture& match = story.play(wired(6));
  story.run_for(crash_after);
  fault::crash(story, match.authority(), kForGood);
  story.run_for(2s);
  Duration longest{};
  for (const auto& player : match.players) longest = std::max(longest, player->experience().longest_gap);
  return longest;
}

TEST_OVER_SEEDS(LostFrames, FirstOnesThatOverflowAShallowBufferReachEveryPlayerInTurn) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    const Duration gap = longest_gap_behind_a_shallow_buffer(seed, seed * 20ms);
    EXPECT_LT(gap, 600ms) << "seed " << seed;
    MISSES_AT_MOST(2) EXPECT_LT(gap, 400ms) << "seed " << seed;
  }
}

/// In these the second whole frame overflows at the same player.
TEST_OVER_SEEDS(LostFrames, F365ReachAPlayerAsSoonWhoHasLostTwo) {
  for (const std::uint64_t seed : {65, 89, 90, 126, 225, 345, 406, 426, 466, 843, 1223, 1329}) {
    const Duration gap = longest_gap_behind_a_shallow_buffer(seed, seed % 20 * 20ms);
    EXPECT_LT(gap, 600ms) << "seed " << seed;
    MISSES_AT_MOST(2) EXPECT_LT(gap, 400ms) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tw::sim
