// A player whose only way in becomes much longer.
#include "tests/base/known_bug.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

/// In the worst of four seconds.
std::uint64_t ticks_kept_by_the_far_one(std::uint64_t seed) {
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
  std::uint64_t least = ~0U;
  for (int second = 0; second < 4; ++second)
    least = std::min<std::uint64_t>(least, story.during(1s, player).on_tick);
  return least;
}

TEST_OVER_SEEDS(FarEntry, ItsDistanceIsNotTakenForAQueue) {
  const auto kept = ticks_kept_by_the_far_one(1);
  EXPECT_GT(kept, 30U);
  MISSES_AT_MOST(14) EXPECT_GT(kept, 115U);
}

TEST(FarEntry, F1160NorDoesTheUplinkStartFromNothingThere) {
  std::uint64_t least = ~0U;
  for (std::uint64_t seed = 2; seed <= 13; ++seed) least = std::min(least, ticks_kept_by_the_far_one(seed));
  KNOWN_BUG("F1160") EXPECT_GT(least, 115U);
}

}  // namespace
}  // namespace tw::sim
