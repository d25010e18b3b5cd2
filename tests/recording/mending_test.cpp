// Recordings keep two copies beside relays with little room, none, or a dead disk.
#include "tests/base/known_bug.h"
#include "tests/base/scratch.h"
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

TEST(Mending, F815IsReportedAsSoonAsARelayIsLost) {
  Stocked story({1, 1, 1, 1});
  story.plant(kRecording, 60);
  story.let_disks_report();
  story.run_for(5s);
  fault::crash(story, 3, 1min);
  story.run_for(5s);
  EXPECT_TRUE(story.figures(1).mending);
  story.run_for(70s);
  EXPECT_FALSE(story.figures(1).mending);
}

TEST(Ages, F241AreRightThoughEveryCalendarStepsWhileARelayIsDown) {
  const ScratchFolder scratch;
  Stocked story({1, 1, 1});
  MemoryRecordings& disk = story.machines[0]->recording_store;
  disk.path = scratch.path / "recordings.db";
  disk.reopen();
  for (const auto& machine : story.machines) machine->calendar_offset = 1'800'000'000s;
  story.run_for(30s);
  story.plant(kRecording, 3, {0, 1});
  const recording::Task seek = recording::Seek{0, story.plant(kRecording, 1, {0}).begin()->second};
  story.let_disks_report();
  story.run_for(10s);
  fault::crash(story, 0, 100s);
  disk.reopen();
  for (Node relay = 0; relay < story.count(); ++relay) fault::step_calendar(story, relay, 24h, kForGood);
  story.run_for(101s);
  story.let_disks_report();
  story.run_for(189s);
  ASSERT_TRUE(disk.time.calendar_offset_us);
  const recording::Answer held = disk.execute({&seek, 1}, story.machines[0]->now()).answers[0];
  EXPECT_NEAR(static_cast<double>(std::get<recording::Holdings>(held).age_us), 300e6, 5e6);
}

/// The last of five relays has drained, and the others have just been given a file without it.
class AfterARemoval : public testing::Test {
 protected:
  void remove() {
    story.let_disks_report();
    story.run_for(5s);
    ASSERT_EQ(story.drain(4, 10s), 0);
    story.lose_recordings(4);
    story.run_for(stopped_for);
    const auto smaller = std::make_shared<Mesh>(*story.mesh);
    smaller->relays.pop_back();
    smaller->sites.pop_back();
    for (Node relay = 0; relay < 4; ++relay) story.machines[relay]->reload(smaller);
    story.run_for(100ms);
  }

  reply::Status status(Node relay) { return std::get<reply::Status>(story.ask(relay, request::Status{})); }

  void catch_up() {
    for (Node relay = 0; relay < 4; ++relay) {
      for (int looks = 0; !status(relay).caught_up; ++looks) {
        ASSERT_LT(looks, 500);
        story.run_for(20ms);
      }
    }
  }

  Stocked story{{1, 1, 1, 1, 1}};
  Duration stopped_for{};
};

TEST_F(AfterARemoval, F946NoMeshHasCaughtUpWhileARecordingHasOneCopy) {
  const Stocked::Items recordings = story.plant(kRecording, 100);
  remove();
  catch_up();
  story.lose_with_its_disk(1, kForGood);
  EXPECT_EQ(story.missing(recordings).size(), 0);
}

TEST_F(AfterARemoval, F946NorWhileAHomeIsCutOffThatMayHaveTheOnlyOne) {
  const Stocked::Items recordings = story.plant(kRecording, 20, {1, 4});
  remove();
  story.run_for(1500ms);
  fault::isolate(story, 1, 15s);
  story.run_for(14s);
  for (const Node relay : {Node{0}, Node{2}, Node{3}}) {
    EXPECT_FALSE(status(relay).caught_up);
    EXPECT_THAT(status(relay).awaited, testing::ElementsAre(story.mesh->relays[1].name));
  }
  EXPECT_FALSE(status(1).caught_up);
  catch_up();
  story.lose_with_its_disk(1, kForGood);
  EXPECT_EQ(story.missing(recordings).size(), 0);
}

TEST_F(AfterARemoval, F1101NorIfThatHomeHasRestartedSince) {
  const Stocked::Items recordings = story.plant(kRecording, 20, {1, 4});
  remove();
  fault::crash(story, 1, 100ms);
  story.run_for(200ms);
  story.let_disks_report();
  story.run_for(1500ms);
  fault::crash(story, 1, 6min);
  story.run_for(330s);
  ASSERT_GT(story.missing(recordings, true).size(), 0);
  for (const Node relay : {Node{0}, Node{2}, Node{3}}) {
    EXPECT_FALSE(status(relay).caught_up);
    EXPECT_THAT(status(relay).awaited, testing::ElementsAre(story.mesh->relays[1].name));
  }
  story.run_for(31s);
  story.let_disks_report();
  catch_up();
  story.lose_with_its_disk(1, kForGood);
  EXPECT_EQ(story.missing(recordings).size(), 0);
}

TEST_F(AfterARemoval, F1101NorIfThatHomeDiesInADrain) {
  const Stocked::Items recordings = story.plant(kRecording, 20, {1, 4});
  remove();
  story.run_for(1200ms);
  story.machines[1]->recording_store.extra_latency = 1min;
  story.machines[1]->drain();
  story.run_for(1500ms);
  fault::crash(story, 1, kForGood);
  story.run_for(330s);
  ASSERT_GT(story.missing(recordings, true).size(), 0);
  for (const Node relay : {Node{0}, Node{2}, Node{3}}) EXPECT_FALSE(status(relay).caught_up);
}

TEST_F(AfterARemoval, NobodyAwaitsAnEntryRelayThatHadKeptItsRecordings) {
  story.plant(kRecording, 20, {1, 4});
  story.let_disks_report();
  story.run_for(5s);
  ASSERT_EQ(story.drain(4, 10s), 0);
  const auto with_entry = std::make_shared<Mesh>(*story.mesh);
  with_entry->relays[4].entry = true;
  for (const auto& machine : story.machines) machine->reload(with_entry);
  story.run_for(5s);
  story.machines[4]->start();
  story.run_for(200ms);
  story.let_disks_report();
  story.run_for(1200ms);
  fault::crash(story, 4, kForGood);
  const auto smaller = std::make_shared<Mesh>(*with_entry);
  smaller->relays.pop_back();
  smaller->sites.pop_back();
  for (Node relay = 0; relay < 4; ++relay) story.machines[relay]->reload(smaller);
  catch_up();
}

TEST_F(AfterARemoval, NorIfItDiesAgainBeforeItsRecordingsHaveOpened) {
  const Stocked::Items recordings = story.plant(kRecording, 20, {1, 4});
  remove();
  fault::crash(story, 1, 100ms);
  story.machines[1]->recording_store.extra_latency = 1min;
  story.run_for(3s);
  fault::crash(story, 1, kForGood);
  story.run_for(330s);
  ASSERT_GT(story.missing(recordings, true).size(), 0);
  EXPECT_FALSE(status(0).caught_up);
}

TEST_F(AfterARemoval, NorWhileItsRecordingsCannotBeRead) {
  const Stocked::Items recordings = story.plant(kRecording, 20, {1, 4});
  remove();
  fault::crash(story, 1, 100ms);
  sim::MemoryRecordings& disk = story.machines[1]->recording_store;
  const std::uint64_t held = std::exchange(disk.usage.recordings, 0);  // As for a file that does not open.
  disk.unreadable = true;
  story.run_for(1min);
  EXPECT_FALSE(status(0).caught_up);
  disk.usage.recordings = held;
  disk.unreadable = false;
  catch_up();
  story.lose_with_its_disk(1, kForGood);
  EXPECT_EQ(story.missing(recordings).size(), 0);
}

TEST_F(AfterARemoval, MendingEndsThoughTheRemovedRelayStaysDown) {
  story.plant(kRecording, 20);
  stopped_for = 3s;
  remove();
  catch_up();
  story.run_for(5s);
  for (Node relay = 0; relay < 4; ++relay) EXPECT_FALSE(story.figures(relay).mending);
}

}  // namespace
}  // namespace tw::sim
