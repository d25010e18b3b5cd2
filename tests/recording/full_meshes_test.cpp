// A drain in a full mesh costs recordings. With status 0, they are only the oldest that the mesh has.
#include "tests/base/known_bug.h"
#include "tests/base/scratch.h"
#include "tests/recording/stocked.h"

namespace tw::sim {
namespace {

/// Each relay has room for about 120 recordings, and none to spare from 110.
class Crowded : public Stocked {
 public:
  explicit Crowded(const std::vector<unsigned>& sites, std::uint64_t seed = 1) : Stocked(sites, seed) {
    for (Node relay = 0; relay < count(); ++relay) usage(relay).allowed_bytes = 1U << 20;
  }

  /// They are older by 10 s than the next batch.
  Items add_batch(std::size_t number, const std::vector<Node>& holders = {}) {
    batches_.push_back(plant(Kind::kRecording, number, holders));
    run_for(10s);
    return batches_.back();
  }

  /// By how many batches the newest recording that is gone is younger than the oldest that is left.
  std::ptrdiff_t batches_out_of_turn() {
    Items all;
    for (const Items& batch : batches_) all.insert(batch.begin(), batch.end());
    const Items gone = missing(all);
    const auto is_gone = [&](const Item& item) { return gone.contains(item); };
    std::ptrdiff_t newest_gone = 0;
    std::ptrdiff_t oldest_left = std::ssize(batches_);
    for (std::ptrdiff_t index = 0; index < std::ssize(batches_); ++index) {
      if (std::ranges::any_of(batches_[index], is_gone)) newest_gone = index;
      if (!std::ranges::all_of(batches_[index], is_gone)) oldest_left = std::min(oldest_left, index);
    }
    return newest_gone - oldest_left;
  }

 private:
  std::vector<Items> batches_;
};

TEST(FullMesh, ADrainWaitsForARelayWithRoomThatIsRestarting) {
  Crowded story({1, 1, 1});
  fault::crash(story, 2, 35s);
  const Stocked::Items oldest = story.add_batch(20, {0, 1});
  story.add_batch(95, {0, 1});
  story.add_batch(30, {1});
  ASSERT_FALSE(story.usage(0).room().has_spare());
  EXPECT_EQ(story.drain(0, 20s), 0);
  EXPECT_EQ(story.missing(oldest, true).size(), 0);
}

TEST(FullMesh, ADrainDisplacesNothingWhileARelayIsRestarting) {
  Crowded story({1, 1, 1});
  Stocked::Items all = story.add_batch(115, {1});
  all.merge(story.add_batch(40, {0, 2}));
  fault::crash(story, 2, 8s);
  EXPECT_EQ(story.drain(0, 20s), 0);
  EXPECT_EQ(story.missing(all, true).size(), 0);
}

TEST(FullMesh, ADrainSeesThatAnOldCopyOnWhichItCountedIsEvicted) {
  Crowded story({1, 1, 1});
  fault::crash(story, 2, 35s);
  const Stocked::Items oldest = story.add_batch(40, {0, 1});
  story.add_batch(75, {1});
  story.machines[0]->disk.set_salvaging(true);
  ASSERT_EQ(story.drain(0, 5s), std::nullopt);
  story.plant(Stocked::Kind::kRecording, 40, {1});
  story.machines[0]->disk.set_salvaging(false);
  EXPECT_EQ(story.drain(0, 20s), 0);
  EXPECT_EQ(story.missing(oldest, true).size(), 0);
}

TEST(FullMesh, ADrainGoesOnOnceADeadRelayIsRemoved) {
  Crowded story({1, 1, 1, 1});
  story.add_batch(115, {1, 2});
  const Stocked::Items newer = story.add_batch(40, {0, 3});
  fault::crash(story, 3, kForGood);
  ASSERT_EQ(story.drain(0, 10s), std::nullopt);
  const auto file = std::make_shared<Mesh>(*story.mesh);
  file->relays.pop_back();
  file->sites.pop_back();
  for (Node relay = 0; relay < 3; ++relay) story.machines[relay]->reload(file);
  EXPECT_EQ(story.drain(0, 10s), 0);
  EXPECT_EQ(story.missing(newer, true).size(), 0);
}

TEST(FullMesh, ADrainDisplacesTheOldestThatAnyRelayHas) {
  Crowded story({1, 1, 1});
  story.add_batch(115, {1});
  const Stocked::Items newer = story.add_batch(115, {2});
  story.add_batch(70, {0});
  EXPECT_EQ(story.drain(0, 5s), 0);
  EXPECT_EQ(story.missing(newer, true).size(), 0);
}

TEST(FullMesh, ARelayThatStopsWithItsSiteLetsGoOnlyOfItsOwnOldest) {
  for (const bool oldest : {false, true}) {
    Crowded story({2, 1, 1});
    story.usage(1).allowed_bytes = 0;
    for (const std::size_t number : {20, 20, 75}) story.add_batch(number, {0, 2, 3});
    story.add_batch(oldest ? 15 : 35, {2, 3});
    story.machines[1]->drain();
    EXPECT_EQ(story.drain(0, 15s), oldest ? 0 : 1);
  }
}

TEST(FullMesh, ADrainWaitsForNoRelayThatHasNoBudget) {
  Crowded story({1, 1, 1});
  story.usage(2).allowed_bytes = 0;
  const auto file = std::make_shared<Mesh>(*story.mesh);
  file->relays[2].recordings_bytes = 0;
  story.machines[0]->reload(file);
  story.add_batch(115, {0, 1});
  story.add_batch(50, {1});
  EXPECT_EQ(story.drain(0, 5s), 0);
}

TEST(FullMesh, ALargerRelayDrainsIfTheOthersStillHaveAllThatItHas) {
  Crowded story({1, 1, 1});
  story.usage(0).allowed_bytes *= 4;
  Stocked::Items all = story.add_batch(50, {0, 1, 2});
  all.merge(story.add_batch(65, {0, 1, 2}));
  ASSERT_FALSE(story.usage(1).room().has_spare());
  EXPECT_EQ(story.drain(0, 5s), 0);
  EXPECT_EQ(story.missing(all, true).size(), 0);
}

TEST(FullMesh, ALargerRelayGivesUpPromptlyWhereSomeRelaysAreNoHomes) {
  Crowded story({2, 2, 2});
  story.usage(0).allowed_bytes *= 4;
  for (int batch = 0; batch < 3; ++batch) story.add_batch(60, {0, 1, 2, 3, 4, 5});
  EXPECT_EQ(story.drain(0, 15s), 1);
}

TEST(FullMesh, LosesOnlyItsOldestToDrainsAmongRestarts) {
  constexpr std::ptrdiff_t kBatches = 16;
  const std::vector<std::vector<unsigned>> layouts{{2, 1, 1}, {1, 1, 1}, {3, 1, 1}, {2, 2, 1}};
  for (const std::uint64_t seed : {1, 12, 74, 78}) {
    Crowded story(layouts[seed % layouts.size()], seed);
    const auto pick = [&](std::uint64_t count) { return story.dice.next() % count; };
    const std::size_t size = story.count() * (3 + pick(3));
    for (std::ptrdiff_t batch = 0; batch < kBatches; ++batch) {
      story.let_disks_report();
      story.add_batch(size);
    }
    const auto leaver = static_cast<Node>(pick(story.count()));
    const auto other = static_cast<Node>((leaver + 1 + pick(story.count() - 1)) % story.count());
    fault::crash(story, other, 1s * (1 + pick(5)));
    story.run_for(500ms * pick(3));
    ASSERT_EQ(story.drain(leaver, 15s), 0) << seed;
    story.machines[leaver]->recording_store.wipe();
    story.machines[leaver]->start();
    story.run_for(15s);
    EXPECT_LT(story.batches_out_of_turn(), kBatches / 8) << seed;
  }
}

/// Its relay 0 has a real file, which learns only from the calendar for how long it was closed.
class AfterDowntime : public testing::Test {
 protected:
  AfterDowntime() {
    story.machines[0]->recording_store.path = scratch.path / "recordings.db";
    story.machines[0]->recording_store.reopen();
    for (const auto& machine : story.machines) machine->calendar_offset = 1'800'000'000s;
    story.run_for(5s);
  }

  /// After a minute. Half of the calendars are then wrong for so long, so that the mesh agrees on no date.
  void restart(Duration undated_for) {
    fault::crash(story, 0, 1min);
    story.machines[0]->recording_store.reopen();
    story.run_for(59s);
    for (const Node relay : {Node{2}, Node{3}}) fault::step_calendar(story, relay, 24h, 1s + undated_for);
    story.run_for(1100ms);
    story.let_disks_report();
  }

  bool each_has(const std::vector<Node>& relays, const Stocked::Items& items) {
    return std::ranges::all_of(
        relays, [&](Node relay) { return std::ranges::includes(story.on_disk_of(relay), items); });
  }

  ScratchFolder scratch;
  Crowded story{{1, 1, 1, 1}};
};

TEST_F(AfterDowntime, AFullRelayDoesNotPassItsOldestOffAsYoung) {
  story.add_batch(115, {0});
  const Stocked::Items newer = story.add_batch(120, {1, 2, 3});
  restart(1s);
  story.run_for(15s);
  ASSERT_TRUE(story.usage(0).dated);
  EXPECT_TRUE(each_has({1, 2, 3}, newer));
}

TEST_F(AfterDowntime, NorDoesOneThatDrains) {
  story.add_batch(60, {0});
  const Stocked::Items newer = story.add_batch(120, {1, 2, 3});
  restart(1s);
  EXPECT_EQ(story.drain(0, 10s), 0);
  EXPECT_TRUE(each_has({1, 2, 3}, newer));
}

TEST_F(AfterDowntime, NorOneToWhichNoDateComes) {
  story.add_batch(60, {0});
  const Stocked::Items newer = story.add_batch(120, {1, 2, 3});
  restart(1min);
  story.run_for(20s);
  ASSERT_FALSE(story.usage(0).dated);
  EXPECT_TRUE(each_has({1, 2, 3}, newer));
}

TEST_F(AfterDowntime, SecondCopiesAreMadeThoughNoDateComes) {
  const Stocked::Items older = story.add_batch(60, {0});
  const Stocked::Items newer = story.add_batch(120, {1, 2});
  story.usage(3).allowed_bytes *= 4;
  restart(1min);
  story.run_for(20s);
  ASSERT_FALSE(story.usage(0).dated);
  EXPECT_TRUE(each_has({3}, older));
  EXPECT_TRUE(each_has({1, 2}, newer));
  const recording::Task seek = recording::Seek{0, older.begin()->second};
  const recording::TaskDone copy =
      story.machines[3]->recording_store.execute({&seek, 1}, story.machines[3]->now());
  const std::uint64_t age_s = std::get<recording::Holdings>(copy.answers[0]).age_us / 1'000'000;
  EXPECT_GE(age_s, 95);
  EXPECT_LE(age_s, 105);
}

TEST_F(AfterDowntime, AnotherRelaysDrainDoesNotTakeItsOldestForYoung) {
  story.add_batch(120, {0});
  const Stocked::Items newer = story.add_batch(40, {1, 2, 3});
  story.add_batch(75, {1, 2, 3});
  story.add_batch(50, {2, 3});
  restart(1s);
  EXPECT_EQ(story.drain(1, 20s), 0);
  EXPECT_EQ(story.missing(newer, true).size(), 0);
}

TEST(FullMesh, ALargerRelayHandsOverWhatOnlyItHas) {
  Crowded story({1, 1, 1});
  story.usage(0).allowed_bytes *= 4;
  Stocked::Items all = story.add_batch(20, {0, 1, 2});
  all.merge(story.add_batch(125, {0, 1, 2}));
  const std::optional<int> status = story.drain(0, 15s);
  ASSERT_EQ(story.missing(all, status == 0).size(), 0);
  KNOWN_BUG("F90") EXPECT_EQ(status, 0);
}

TEST(FullMesh, ADrainHandsAllOverThoughARelayIsDead) {
  Crowded story({1, 1, 1});
  Stocked::Items all = story.add_batch(115, {1});
  all.merge(story.add_batch(40, {0, 2}));
  fault::crash(story, 2, kForGood);
  const std::optional<int> status = story.drain(0, 70s);
  ASSERT_TRUE(status.has_value());
  ASSERT_EQ(story.missing(all, status == 0).size(), 0);
  KNOWN_BUG("F120") EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace tw::sim
