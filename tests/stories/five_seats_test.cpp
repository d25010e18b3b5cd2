// A group of five that cannot replace the seats which it loses.
#include <bit>

#include "tests/stories/story.h"

namespace tw::sim {
namespace {

Layout five_seats() {
  Layout layout = region();
  layout.seats = 5;
  return layout;
}

TEST(FiveSeats, F709BecomeThreeBeforeALeaverGoesAndFiveWhenItIsBack) {
  Story story(five_seats());
  const Fixture& match = story.play(wired(2));
  for (const auto& machine : story.machines) {
    machine->drain();
    ASSERT_TRUE(story.run_until([&] { return !machine->is_running(); }, 5s));
    EXPECT_EQ(std::popcount(match.roll().nodes()), 3);
    EXPECT_THAT(match.roll().newest().seats, testing::Not(testing::Contains(machine->relay().id)));
    machine->start();
    ASSERT_TRUE(story.run_until([&] { return match.roll().newest().whole; }, 5s));
    EXPECT_EQ(match.roll().newest().seats.size(), 5);
  }
  story.conclude();
}

TEST(FiveSeats, F709OutliveADrainAndThenTwoCrashesInTurn) {
  Story story(five_seats());
  const Fixture& match = story.play(wired(2));
  fault::drain(story, 4, kForGood);
  for (int deaths = 0; deaths < 2; ++deaths) {
    story.run_for(4s);
    fault::crash(story, match.authority(), kForGood);
  }
  story.run_for(2s);
  story.expect_smooth_play(*match.players[0]);
}

TEST(FiveSeats, F709GiveNoSiteAMajorityWhileThreeAreInReach) {
  Layout layout = five_seats();
  layout.sites[4].relays = 3;
  Story story(layout);
  const Fixture& match = story.play(wired(2));
  for (const Node relay : {Node{2}, Node{3}}) fault::drain(story, relay, kForGood);
  story.run_for(4s);
  for (Node relay = 4; relay < 7; ++relay) fault::crash(story, relay, kForGood);
  story.run_for(2s);
  story.expect_smooth_play(*match.players[0]);
}

TEST(FiveSeats, KeepTheVotesOfTwoThatAreOnlySilent) {
  Story story(five_seats());
  const Fixture& match = story.play(wired(2));
  for (const Node relay : {Node{3}, Node{4}}) fault::isolate(story, relay, 30s);
  story.run_for(29s);
  for (const Node relay : {Node{0}, Node{1}}) fault::crash(story, relay, kForGood);
  story.run_for(5s);
  story.expect_smooth_play(*match.players[0]);
}

}  // namespace
}  // namespace tw::sim
