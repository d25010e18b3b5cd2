// A spectator's first scene is a whole view, of which its line may never deliver every piece at once.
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

}  // namespace
}  // namespace tw::sim
