// A backend that goes on repeating its creation while the match is played.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

TEST(RepeatedCreation, GetsTheSameMatchAfterAFailover) {
  Story story;
  MatchPlan plan = wired(2);
  plan.key = 1;
  Fixture& match = story.play(plan);
  const Node first = match.authority();
  fault::crash(story, first, kForGood);
  story.run_for(2s);
  ASSERT_NE(match.authority(), first);
  const std::size_t before = match.repeats_answered;
  EXPECT_TRUE(story.run_until([&] { return match.repeats_answered > before; }, 30s));
  story.conclude();
}

}  // namespace
}  // namespace tw::sim
