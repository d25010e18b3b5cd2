// A player whose only way in becomes much longer.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

void keep_ticks_by_the_far_one(std::uint64_t seed) {
  constexpr Node kNearEntry = 1;
  Layout layout{.sites = {{{0, 0}, 2, 1, 1}, {{170, 0}, 2, 1, 1}, {{0, 10}}, {{8, 8}}}};
  layout.rules.tick_rate = 128;
  Story story(layout, seed);
  MatchPlan plan = wired(2);
  plan.entries = {"a"};
  plan.pin = "a";
  plan.entrants[0].habits.input_bytes_max = TW_INPUT_BYTES_MAX;
  plan.entrants[0].habits.fills_inputs = true;
  const Player& player = *story.play(plan).players[0];
  story.run_for(2s);
  story.network.cut(player.node(), kNearEntry, true);
  story.run_for(2500ms);
  for (int second = 0; second < 4; ++second) EXPECT_GT(story.during(1s, player).on_tick, 115U) << second;
}

TEST(FarEntry, ItsDistanceIsNotTakenForAQueue) {
  keep_ticks_by_the_far_one(1);
}

TEST(FarEntry, F1160NorDoesTheUplinkStartFromNothingThere) {
  for (std::uint64_t seed = 2; seed <= 13; ++seed) {
    SCOPED_TRACE(seed);
    keep_ticks_by_the_far_one(seed);
  }
}

}  // namespace
}  // namespace tw::sim
