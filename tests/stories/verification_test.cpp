// A result is marked as checked only if other seats replayed every tick, and agreed.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

Layout heavy_region() {
  Layout layout = region();
  layout.rules.ballast_bytes = 2500;
  return layout;
}

class Verifying : public testing::Test {
 protected:
  Verifying() : match_(story_.play({.entrants = wired(2).entrants, .pin = "a", .record = true})) {}

  [[nodiscard]] Node seat(std::size_t rank) const { return node_of(match_.roll().newest().seats.at(rank)); }

  void crowd_standbys(Duration span) {
    for (const std::size_t rank : {1, 2}) fault::crowd(story_, seat(rank), span);
    story_.run_for(4s);
  }

  std::string verdict() {
    story_.conclude();
    const MatchResult result = match_.result().value();
    EXPECT_FALSE(result.diverged && result.checked);
    return result.diverged ? "diverged" : result.checked ? "checked" : "unknown";
  }

  /// The match ends before its faults are healed.
  std::string verdict_if_the_game_does_from_now() {
    fault::diverge(story_);
    match_.end();
    EXPECT_TRUE(story_.run_until([&] { return match_.result().has_value(); }, 5s));
    return verdict();
  }

  Story story_{heavy_region()};
  Fixture& match_;
};

TEST_F(Verifying, ASoundMatchIsCleared) {
  story_.run_for(2s);
  EXPECT_EQ(verdict(), "checked");
}

TEST_F(Verifying, SeatsThatComeAndGoClearItBetweenThem) {
  for (int round = 0; round < 3; ++round) {
    story_.run_for(4s);
    fault::crash(story_, seat(0), 2s);
  }
  story_.run_for(4s);
  EXPECT_EQ(verdict(), "checked");
}

TEST_F(Verifying, ADivergenceInTheLastTicksIsMarked) {
  story_.run_for(2s);
  EXPECT_EQ(verdict_if_the_game_does_from_now(), "diverged");
}

TEST_F(Verifying, StandbysOnCheckpointsReplayTheEnd) {
  crowd_standbys(60s);
  EXPECT_EQ(verdict_if_the_game_does_from_now(), "diverged");
}

TEST_F(Verifying, TicksThatNoStandbyReplayedAreNotCleared) {
  crowd_standbys(5s);
  story_.run_for(8s);
  EXPECT_EQ(verdict(), "unknown");
}

}  // namespace
}  // namespace tw::sim
