// A recording has two copies, so how soon a lost one is made again decides whether it outlives the next loss.
#include "tests/recording/recorded.h"

namespace tw::sim {
namespace {

TEST(SecondLoss, FiveSecondsAfterTheFirstCostsARecordingNothing) {
  for (const std::size_t first : {0, 1}) {
    Recorded story;
    const Fixture& match = story.play_to_the_end();
    story.lose_with_its_disk(story.home(match, first), 1s);
    story.run_for(5s);
    story.lose_with_its_disk(story.home(match, 1 - first), 1s);
    story.run_for(5s);
    EXPECT_EQ(story.verify(match, story.home(match, 2)), std::nullopt) << first;
  }
}

}  // namespace
}  // namespace tw::sim
