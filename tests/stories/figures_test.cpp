// A result's figures for a player's network describe the whole match.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

TEST_OVER_SEEDS(Figures, ShowALineThatWasBadForHalfOfTheMatchThoughItChangedHands) {
  for (const bool takeover : {false, true}) {
    SCOPED_TRACE(takeover);
    Story story;
    Fixture& match = story.play(wired(2));
    fault::degrade(story, match.players[0]->node(), {.delay = 100ms, .loss_pct = 10}, 12s);
    story.run_for(16s);
    if (takeover) fault::crash(story, match.authority(), kForGood);
    story.run_for(6s);
    story.conclude();

    ASSERT_TRUE(match.result());
    const PlayerFigures& bad = match.result()->players[0].figures;
    EXPECT_NEAR(bad.rtt_ms, 110, 20);
    EXPECT_NEAR(bad.loss_permille, 50, 20);
    const PlayerFigures& good = match.result()->players[1].figures;
    EXPECT_LT(good.rtt_ms, 20U);
    EXPECT_LE(good.loss_permille, 2U);
    MISSES_AT_MOST(5) EXPECT_EQ(good.loss_permille, 0U);
  }
}

}  // namespace
}  // namespace tw::sim
