// A drain exits with 0 only if relays that stay have all that its disk holds, at that moment.
#include "tests/base/known_bug.h"
#include "tests/recording/stocked.h"

namespace tw::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using enum Stocked::Kind;

TEST(DrainProof, TakesUnderASecondInASoundMesh) {
  for (const std::vector<unsigned>& sites : {std::vector<unsigned>{1, 1}, {2, 1, 1}, {1, 1, 1, 1, 1, 1, 1}}) {
    Stocked story(sites);
    for (const Stocked::Kind kind : {kRow, kEnding, kRecording}) story.plant(kind, 60);
    story.run_for(20s);
    EXPECT_EQ(story.drain(0, 1s), 0) << sites.size();
  }
}

TEST(DrainProof, IsWaitedForByARelayWhoseDiskIsFull) {
  Stocked story({1, 1, 1});
  story.machines[0]->disk.set_full(true);
  story.run_for(35s);
  story.machines[0]->disk.set_full(false);
  const Stocked::Items rows = story.plant(kRow, 20, {0});
  story.machines[0]->disk.set_full(true);
  for (const Node relay : {Node{1}, Node{2}}) fault::slow_disk(story, relay, 500ms, kForGood);
  EXPECT_EQ(story.drain(0, 30s), 0);
  EXPECT_THAT(story.missing(rows, true), IsEmpty());
}

TEST(DrainProof, IsNotToBeHadFromADiskThatCannotBeRead) {
  Stocked story({1, 1, 1});
  story.plant(kRow, 20, {0});
  const Stocked::Items recordings = story.plant(kRecording, 5, {0});
  story.machines[0]->disk.set_unreadable(true);
  EXPECT_EQ(story.drain(0, 12s), 1);
  EXPECT_EQ(story.machines[0]->drain_debt, "its own disk, to read its results");
  EXPECT_THAT(story.missing(recordings, true), IsEmpty());
}

TEST(DrainProof, NorWhileADamagedFileHasUnreadPages) {
  for (const bool of_results : {false, true}) {
    Stocked story({1, 1, 1});
    const Stocked::Items rows = story.plant(kRow, 20, {0});
    story.machines[0]->disk.set_salvaging(of_results);
    story.usage(0).salvaging = !of_results;
    EXPECT_EQ(story.drain(0, 65s), 1);
    EXPECT_THAT(story.machines[0]->drain_debt,
                HasSubstr(of_results ? "file of results" : "file of recordings"));
    EXPECT_THAT(story.missing(rows, true), IsEmpty());
  }
}

TEST(DrainProof, IsGivenPromptlyByRelaysWithAnotherMeshFile) {
  Stocked story({1, 1, 1});
  story.rename_site_for_the_others(0);
  story.run_for(2s);
  const Stocked::Items rows = story.plant(kRow, 20, {0});
  EXPECT_EQ(story.drain(0, 2s), 0);
  EXPECT_THAT(story.missing(rows, true), IsEmpty());
}

TEST(DrainProof, CountsNoRottenRow) {
  Stocked story({1, 1});
  const Stocked::Items rows = story.plant(kRow, 20);
  for (const auto& [kind, match] : rows) story.machines[1]->disk.rot(match);
  EXPECT_EQ(story.drain(0, 3s), 0);
  EXPECT_THAT(story.missing(rows, true), IsEmpty());
}

TEST(DrainProof, IsReadFromASlowDiskAFewRowsAtATime) {
  Stocked story({1, 1});
  const Stocked::Items rows = story.plant(kRow, 1000);
  MemoryStore& disk = story.machines[1]->disk;
  // Reading throws a rotten row out, so the rows that go at one instant were one batch.
  for (const auto& [kind, match] : rows) disk.rot(match);
  fault::slow_disk(story, 1, 500ms, kForGood);
  story.machines[0]->drain();
  std::ptrdiff_t largest = 0;
  for (int step = 0; step < 2000; ++step) {
    const std::ptrdiff_t before = std::ssize(disk.copies());
    story.run_for(10ms);
    largest = std::max(largest, before - std::ssize(disk.copies()));
  }
  EXPECT_GT(largest, 0);
  EXPECT_LT(largest, 100);
}

TEST(DrainProof, IsQuickThoughTheOtherDiskIsSlow) {
  Stocked story({1, 1});
  story.plant(kRow, 1000);
  story.run_for(20s);
  fault::slow_disk(story, 1, 500ms, kForGood);
  const std::optional<int> status = story.drain(0, 10s);
  KNOWN_BUG("F814") EXPECT_EQ(status, 0);
  EXPECT_EQ(story.drain(0, 2min), 0);
}

TEST(DrainProof, CoversEndingsThatHaveNoResult) {
  Stocked story({1, 1, 1});
  for (const Node relay : {Node{1}, Node{2}}) fault::slow_disk(story, relay, 200ms, kForGood);
  const Stocked::Items endings = story.plant(kEnding, 5000, {0});
  EXPECT_EQ(story.drain(0, 30s), 0);
  EXPECT_EQ(story.missing(endings, true).size(), 0);
}

TEST(DrainProof, CountsNoRottenLog) {
  Stocked story({1, 1});
  const Stocked::Items endings = story.plant(kEnding, 20);
  story.run_for(2s);
  story.machines[1]->disk.rot_log();
  EXPECT_EQ(story.drain(0, 3s), 0);
  EXPECT_EQ(story.missing(endings, true).size(), 0);
}

TEST(DrainProof, OfRecordingsIsVoidIfAKeeperLosesItsDiskDuringTheWaitForResults) {
  Stocked story({1, 1});
  const Stocked::Items recordings = story.plant(kRecording, 10);
  story.plant(kRow, 1, {0});
  story.machines[1]->disk.set_full(true);
  ASSERT_EQ(story.drain(0, 5s), std::nullopt);
  story.lose_with_its_disk(1, 100ms);
  EXPECT_EQ(story.drain(0, 10s), 0);
  EXPECT_THAT(story.missing(recordings, true), IsEmpty());
}

TEST(DrainProof, IsVoidIfAKeeperLosesAnythingDuringAnyWait) {
  enum class Loss : std::uint8_t { kDisk, kRecordings, kEviction, kRow };
  for (const Loss loss : {Loss::kDisk, Loss::kRecordings, Loss::kEviction, Loss::kRow}) {
    Stocked story({1, 1});
    Stocked::Items items = story.plant(kRow, 10);
    for (const Stocked::Kind kind : {kEnding, kRecording}) items.merge(story.plant(kind, 10));
    story.machines[0]->disk.set_salvaging(true);
    ASSERT_EQ(story.drain(0, 5s), std::nullopt);
    if (loss == Loss::kDisk) story.lose_with_its_disk(1, 1ms);
    if (loss == Loss::kRow) story.machines[1]->disk.corrupt(items.begin()->second);
    if (loss == Loss::kRecordings) story.lose_recordings(1);
    if (loss == Loss::kEviction) {
      const std::uint64_t budget = std::exchange(story.usage(1).allowed_bytes, story.usage(1).bytes / 2);
      story.machines[1]->recording_store.execute({});
      ASSERT_GT(story.usage(1).evictions, 0);
      story.usage(1).allowed_bytes = budget;
    }
    story.machines[0]->disk.set_salvaging(false);
    EXPECT_EQ(story.drain(0, 5s), 0);
    EXPECT_THAT(story.missing(items, true), IsEmpty()) << static_cast<int>(loss);
  }
}

TEST(DrainProof, BeginsAgainAfterASalvage) {
  Stocked story({1, 1});
  // Evictions leave it with high numbers, of which the first page has copies.
  const std::uint64_t budget = std::exchange(story.usage(0).allowed_bytes, 1U << 20);
  story.plant(kRecording, 400, {0, 1});
  story.usage(0).allowed_bytes = budget;
  const Stocked::Items recordings = story.plant(kRecording, 20, {0});
  story.machines[1]->recording_store.extra_latency = 400ms;
  ASSERT_EQ(story.drain(0, 600ms), std::nullopt);
  story.salvage_recordings(0);
  EXPECT_EQ(story.drain(0, 30s), 0);
  EXPECT_THAT(story.missing(recordings, true), IsEmpty());
}

TEST(DrainProof, CountsOnNoSmallBudgetWhileThereIsALargeOne) {
  for (const bool large_is_down : {false, true}) {
    Stocked story({1, 1, 1});
    story.usage(1).allowed_bytes = 1U << 20;
    const Stocked::Items recordings = story.plant(kRecording, 30, {0, 1});
    if (large_is_down) fault::crash(story, 2, 20s);
    ASSERT_EQ(story.drain(0, 30s), 0);
    story.plant(kRecording, 200, {1});
    EXPECT_THAT(story.missing(recordings, true), IsEmpty());
  }
}

TEST(DrainProof, MakesDoWithSmallBudgetsIfThereAreNoOthers) {
  Stocked story({1, 1, 1});
  story.usage(1).allowed_bytes = story.usage(2).allowed_bytes = 1U << 20;
  story.plant(kRecording, 30);
  EXPECT_EQ(story.drain(0, 1s), 0);
}

TEST(DrainProof, WaitsForNoLargeBudgetThatLeavesWithIt) {
  for (const Duration head_start : {Duration(1ms), Duration(5s)}) {
    Stocked story({2, 1, 1, 1});
    for (Node relay = 2; relay < story.count(); ++relay) story.usage(relay).allowed_bytes = 1U << 20;
    const Stocked::Items recordings = story.plant(kRecording, 30);
    story.machines[1]->drain();
    story.run_for(head_start);
    EXPECT_EQ(story.drain(0, 5s), 0);
    EXPECT_THAT(story.missing(recordings, true), IsEmpty());
  }
}

TEST(DrainProof, WaitsForNoDeadRelayWithASmallBudget) {
  Stocked story({1, 1, 1, 1});
  for (Node relay = 1; relay < story.count(); ++relay) story.usage(relay).allowed_bytes = 1U << 20;
  const auto file = std::make_shared<Mesh>(*story.mesh);
  file->relays[3].recordings_bytes = 1U << 20;
  story.machines[0]->reload(file);
  const Stocked::Items recordings = story.plant(kRecording, 30);
  fault::crash(story, 3, kForGood);
  story.run_for(3s);
  EXPECT_EQ(story.drain(0, 5s), 0);
  EXPECT_THAT(story.missing(recordings, true), IsEmpty());
}

TEST(DrainProof, LetsNoRecordingGoWhileAFullRelayKeepsOlderOnes) {
  Stocked story({2, 1, 1});
  for (Node relay = 0; relay < 4; ++relay) story.usage(relay).allowed_bytes = 1U << 20;
  story.plant(kRecording, 150, {0, 1});
  story.run_for(1min);
  const Stocked::Items newer = story.plant(kRecording, 20, {0, 2, 3});
  story.run_for(10s);
  story.plant(kRecording, 150, {2, 3});
  EXPECT_EQ(story.drain(0, 5s), 0);
  EXPECT_THAT(story.missing(newer, true), IsEmpty());
}

}  // namespace
}  // namespace tw::sim
