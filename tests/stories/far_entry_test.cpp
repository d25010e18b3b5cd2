// A player whose only way in becomes much longer.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

TEST(FarEntry, ItsDistanceIsNotTakenForAQueue) {
  constexpr Node kNearEntry = 1;
  Layout layout{.sites = {{{0, 0}, 2, 1, 1}, {{170, 0}, 2, 1, 1}, {{0, 10}}, {{8, 8}}}};
  layout.rules.tick_rate = 128;
  Story story(layout);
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

}  // namespace
}  // namespace tw::sim
