// A spectator's first scene is a whole view, of which its line may never deliver every piece at once.
#include "lab/sim/onlooker.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

TEST(LargeScenes, ReachASpectatorWhoseLineBuffersHalfOfOne) {
  Stage stage(prop_region({.view_bytes = TW_VIEW_BYTES_MAX}));
  const MatchId match = stage.open(stage.lobby(1));
  const Viewer viewer(stage, match, {.access = {.delay = 2ms, .down_kbit_s = 2000, .buffer_kb = 8}});
  stage.run_for(10s);
  EXPECT_GT(viewer.states, 100U);
}

TEST(LargeScenes, ReachSpectatorsWhoLoseAFifthOfTheirDatagrams) {
  Stage stage(prop_region({.view_bytes = TW_VIEW_BYTES_MAX}));
  const MatchId match = stage.open(stage.lobby(1));
  std::deque<Viewer> viewers;
  while (viewers.size() < 16)
    viewers.emplace_back(stage, match, Visitor::Line{.access = {.delay = 20ms, .loss_pct = 20}});
  stage.run_for(10s);
  for (const Viewer& viewer : viewers) EXPECT_LT(to_ms(viewer.longest_wait()), 5000);
}

TEST(LargeScenes, LeaveRoomForTheEventsOnALineThatTheyWouldFill) {
  const QuirkyGame game({.events_per_tick = 8, .event_bytes = TW_EVENT_BYTES_MAX});
  Layout layout = region();
  layout.rules.ballast_bytes = 6000;
  Story story(layout);
  Fixture& match = story.play(wired(1));
  Onlookers crowd(story, match, {}, {.delay = 25ms, .down_kbit_s = 1000});
  const Onlookers::One& one = crowd.add(crowd.ticket());
  ASSERT_TRUE(story.run_until([&] { return one.events > 0; }, 5s));
  const std::uint32_t gaps_for_coming_late = one.gaps;
  story.run_for(25s);
  EXPECT_EQ(one.gaps, gaps_for_coming_late);
}

}  // namespace
}  // namespace tw::sim
