// Recordings keep two copies beside relays with little room, none, or a dead disk.
#include "tests/recording/stocked.h"

namespace tw::sim {
namespace {

using enum Stocked::Kind;

TEST(Evictions, ByASmallBudgetTakeNoLastCopyWhileAnotherHomeHasRoom) {
  Stocked story({1, 1, 1});
  story.usage(1).allowed_bytes = 1U << 20;
  const Stocked::Items recordings = story.plant(kRecording, 60, {0, 1});
  story.lose_with_its_disk(0, kForGood);
  for (int second = 0; second < 30; ++second) {
    story.plant(kRecording, 6, {1, 2});
    story.let_disks_report();
    story.run_for(1s);
  }
  ASSERT_GT(story.usage(1).evictions, recordings.size());
  EXPECT_EQ(story.missing(recordings).size(), 0);
}

TEST(Evictions, InABurstAreMadeUpForAtOnceEachTime) {
  Stocked story({1, 1, 1});
  story.usage(1).allowed_bytes = 1U << 20;
  Stocked::Items recordings;
  for (const Duration pause : {80s, 15s}) {
    recordings.merge(story.plant(kRecording, 300));
    story.let_disks_report();
    story.run_for(pause);
  }
  story.lose_with_its_disk(0, kForGood);
  EXPECT_EQ(story.missing(recordings).size(), 0);
}

TEST(Mending, GoesOnBesideARelayWhoseDiskIsDead) {
  Stocked story({1, 1, 1, 1});
  const Stocked::Items recordings = story.plant(kRecording, 100, {0, 1});
  story.let_disks_report();
  story.run_for(5s);
  story.set_unreadable(3, true);
  story.lose_with_its_disk(0, 1s);
  story.run_for(20s);
  EXPECT_FALSE(story.figures(1).mending);
  story.lose_with_its_disk(1, 1s);
  EXPECT_EQ(story.missing(recordings).size(), 0);
}

TEST(Mending, MakesUpForTheCopiesOnADeadDisk) {
  Stocked story({1, 1, 1});
  const Stocked::Items recordings = story.plant(kRecording, 40, {0, 1});
  story.let_disks_report();
  story.run_for(5s);
  story.set_unreadable(0, true);
  story.run_for(20s);
  EXPECT_EQ(story.on_disk_of(2), recordings);
}

TEST(Mending, IsReportedWhileItWaitsForAHomeThatIsDown) {
  Stocked story({1, 1, 1, 1});
  story.plant(kRecording, 60);
  story.let_disks_report();
  story.run_for(5s);
  ASSERT_FALSE(story.figures(1).mending);
  fault::crash(story, 3, 30s);
  story.lose_with_its_disk(0, 3s);
  story.run_for(25s);
  EXPECT_TRUE(story.figures(1).mending);
  story.run_for(20s);
  EXPECT_FALSE(story.figures(1).mending);
}

TEST(Mending, IsNoLongerReportedOnceAHomeThatStaysDownIsMadeUpFor) {
  Stocked story({1, 1, 1, 1});
  story.plant(kRecording, 60);
  story.let_disks_report();
  story.run_for(5s);
  story.lose_with_its_disk(3, kForGood);
  story.run_for(330s);
  for (Node relay = 0; relay < 3; ++relay) EXPECT_FALSE(story.figures(relay).mending);
}

TEST(HomesWithNoRoom, LeaveEachPieceToTwoOtherSites) {
  Stocked story({2, 2, 2});
  Fixture& match = story.play_recorded();
  for (std::size_t rank = 0; rank < 3; ++rank) story.usage(story.home(match, rank)).allowed_bytes = 0;
  story.run_for(10s);
  story.finish(match);
  story.run_for(5s);
  for (Node relay = 0; relay < story.count(); ++relay) EXPECT_EQ(story.figures(relay).pieces_short, 0);
}

TEST(HomesWithNoRoom, AreMadeUpForAfterEachLossOfASite) {
  Stocked story({2, 2, 2});
  for (const Node relay : {Node{1}, Node{3}, Node{5}}) story.usage(relay).allowed_bytes = 0;
  const Stocked::Items recordings = story.plant(kRecording, 60, {0, 2});
  story.let_disks_report();
  for (const Node relay : {Node{0}, Node{2}, Node{4}, Node{0}}) {
    story.run_for(10s);
    story.lose_with_its_disk(relay, 1s);
    EXPECT_EQ(story.missing(recordings).size(), 0);
  }
}

}  // namespace
}  // namespace tw::sim
