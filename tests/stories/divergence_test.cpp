// What becomes of a match whose game is not deterministic.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

TEST(Divergence, InTheLastTicksIsMarkedInTheResult) {
  std::vector<std::uint64_t> unmarked;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Story story(region(), seed);
    Fixture& match = story.play(wired(2));
    fault::diverge(story);
    match.end();
    ASSERT_TRUE(story.run_until([&] { return match.result().has_value(); }, 5s));
    if (!match.result()->diverged) unmarked.push_back(seed);
    story.conclude();
  }
  EXPECT_THAT(unmarked, testing::IsEmpty());
}

}  // namespace
}  // namespace tw::sim
