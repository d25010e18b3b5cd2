// How long players wait when the authority's line is bad, and when it hands off.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

/// At 30 Hz, with seats 45 to 75 ms apart.
Layout wide() {
  Layout layout{.sites = {{{0, 0}}, {{-31, 32}}, {{-18, -41}}}};
  layout.rules.tick_rate = 30;
  return layout;
}

TEST(BadLine, ThatLosesAFifthInBurstsCostsNobodyASecond) {
  for (std::uint64_t seed = 1; seed <= 120; ++seed) {
    Story story(wide(), seed);
    Fixture& match = story.play(wired(3));
    const lab::Link line{.delay = 8ms, .jitter = 16ms, .loss_pct = 20, .loss_burst = 5, .reorder_pct = 10};
    fault::degrade(story, match.authority(), line, 3s);
    story.run_for(3s);
    for (const auto& player : match.players)
      EXPECT_LT(player->experience().longest_gap, 1s) << "seed " << seed;
  }
}

TEST(Handoff, AddsNothingToTheWaitForAStalledPlayer) {
  const auto longest_wait = [](Duration stall_after, bool drains) {
    Story story;
    Fixture& match = story.play(wired(2));
    story.run_for(stall_after);
    fault::isolate(story, match.players[1]->node(), 130ms);
    story.run_for(40ms);
    if (drains) fault::drain(story, match.authority(), kForGood);
    story.run_for(1s);
    EXPECT_EQ(story.tally.handoffs, drains ? 1 : 0);
    return match.players[0]->experience().longest_gap;
  };
  // An authority looks at its duties five times a second, so some of these stalls meet its first chance to
  // go.
  for (Duration after = 0ms; after < 200ms; after += 25ms) {
    const Duration undisturbed = longest_wait(after, false);
    EXPECT_GT(undisturbed, 100ms);
    EXPECT_LE(longest_wait(after, true), undisturbed + 2ms) << to_ms(after);
  }
}

}  // namespace
}  // namespace tw::sim
