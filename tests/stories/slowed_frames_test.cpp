// A match that is sent few frames cannot afford one that leans on another that was lost.

#include "tests/stories/story.h"

namespace tw::sim {
namespace {

TEST_OVER_SEEDS(SlowedFrames, EachConfirmsATickThoughOthersAreLost) {
  Layout layout = region();
  layout.egress_bytes_per_s = 10'000;
  Story story(layout);
  MatchPlan plan = wired(4);
  plan.entrants[0] = {{-2, -2}, {.delay = 2ms, .jitter = 1ms, .loss_pct = 25}};
  const Player& player = *story.play(plan).players[0];

  const std::uint32_t frames_before = player.experience().frames;
  std::set<Instant> confirmations;
  for (Duration passed{}; passed < 10s; passed += 1ms) {
    story.run_for(1ms);
    confirmations.insert(player.experience().last_confirmation);
  }
  const std::uint32_t frames = player.experience().frames - frames_before;
  EXPECT_LT(frames, 10 * layout.rules.tick_rate / 2) << "the match was not slowed";
  EXPECT_GE(confirmations.size(), frames * 2 / 3);
  MISSES_AT_MOST(6) EXPECT_GE(confirmations.size(), frames * 9 / 10);
  story.conclude();
}

}  // namespace
}  // namespace tw::sim
