// The final tick is confirmed with the result, which waits for the standbys' word.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

/// No other site may replace the seat, and its relay is still heard, since another match needs it.
TEST(TheResult, WaitsForNoSeatThatLeftInADrain) {
  Story story;
  MatchPlan plan = wired(1);
  plan.pin = "a";
  plan.sites = {"a", "b", "d"};
  story.host(plan);
  plan.sites = {"a", "b", "c"};
  Fixture& match = story.play(plan);
  fault::crash(story, 3, kForGood);
  story.run_for(1s);
  story.machines[1]->drain();
  story.run_for(3s);
  ASSERT_TRUE(story.machines[1]->is_running());
  match.end();
  EXPECT_TRUE(story.run_until([&] { return match.players[0]->experience().saw_final; }, 400ms));
  story.conclude();
  EXPECT_TRUE(match.result().value().checked);
}

TEST(TheResult, F1851WaitsOnlyBrieflyForASecondStandby) {
  Layout layout = region();
  layout.rules.ballast_bytes = 2500;
  Story story(layout);
  MatchPlan plan = wired(2);
  plan.sites = {"a", "b", "c"};
  Fixture& match = story.play(plan);
  fault::crowd(story, 2, 9s);
  story.run_for(4s);
  story.machines[2]->step_cost = 15ms;
  match.end();
  EXPECT_TRUE(story.run_until([&] { return match.players[0]->experience().saw_final; }, 700ms));
  story.conclude();
  EXPECT_TRUE(match.result().value().checked);
}

}  // namespace
}  // namespace tw::sim
