// A copy is owed until a home says that it has one: in a drain, and after an eviction.
#include "tests/recording/recorded.h"

namespace tw::sim {
namespace {

Layout three_sites() {
  Layout layout = region();
  layout.sites.resize(3);
  return layout;
}

recording::Usage& usage_of(Recorded& story, Node relay) {
  return story.machines[relay]->recording_store.usage;
}

/// As when something else fills its disk.
void evict_all(Recorded& story, Node relay) {
  usage_of(story, relay).allowed_bytes = 0;
  story.machines[relay]->recording_store.execute({});
}

/// Puts so many recordings of 1 MB on its disk alone. Their frames are not real.
void plant(Recorded& story, Node relay, std::uint8_t count) {
  std::vector<recording::Task> offers;
  for (std::uint8_t number = 0; number < count; ++number) {
    for (recording::Position first = 0; first < 64; ++first) {
      offers.emplace_back(recording::Offer{
          0, {recording::recorded_id(number), {first, first + 1}, first == 63}, Bytes(16'000, number)});
    }
  }
  story.machines[relay]->recording_store.execute(offers, story.machines[relay]->now());
}

std::uint8_t planted_on_others(Recorded& story, Node relay, std::uint8_t count) {
  std::uint8_t whole = 0;
  for (std::uint8_t number = 0; number < count; ++number) {
    std::vector<recording::Span> spans;
    const recording::Task seek = recording::Seek{0, recording::recorded_id(number)};
    for (const auto& machine : story.machines) {
      if (machine->node() == relay) continue;
      const auto held =
          std::get<recording::Holdings>(machine->recording_store.execute({&seek, 1}).answers[0]);
      spans.insert(spans.end(), held.spans.begin(), held.spans.end());
    }
    if (recording::reach(spans, 0) == 64) ++whole;
  }
  return whole;
}

bool drains_within(Recorded& story, Node relay, Duration span) {
  story.machines[relay]->drain();
  return story.run_until([&] { return !story.machines[relay]->is_running(); }, span);
}

TEST(HandOver, CoversARecordingThatNothingRaisedADoubtAbout) {
  Recorded story(three_sites());
  story.run_for(10s);
  plant(story, 0, 3);
  ASSERT_TRUE(drains_within(story, 0, 10s));
  EXPECT_EQ(planted_on_others(story, 0, 3), 3);
}

/// A seat that came after the conclusion has told the others of a later end, up to which nobody has the
/// items.
TEST(HandOver, PassesOnAnEndThatIsEarlierThanTheOthersKnow) {
  Recorded story(three_sites());
  story.run_for(10s);
  const MatchId match = recording::recorded_id(0);
  for (const auto& machine : story.machines) {
    const recording::Position end = machine->node() == 0 ? 11 : 25;
    machine->recording_store.execute(
        std::vector<recording::Task>{recording::Offer{0, {match, {0, 11}}, Bytes(100, 1)},
                                     recording::Offer{0, {match, {end, end}, true}, Bytes(1)}});
  }
  const auto length_at = [&](Node relay) {
    const recording::Task seek = recording::Seek{0, match};
    const auto done = story.machines[relay]->recording_store.execute({&seek, 1});
    return std::get<recording::Holdings>(done.answers[0]).length.value_or(0);
  };
  ASSERT_EQ(length_at(0), 11U);
  ASSERT_EQ(std::min(length_at(1), length_at(2)), 25U);
  ASSERT_TRUE(drains_within(story, 0, 10s));
  EXPECT_EQ(std::min(length_at(1), length_at(2)), 11U);
}

TEST(HandOver, GoesAtThePaceOfASlowDisk) {
  Recorded story(three_sites());
  story.retire({2});
  plant(story, 0, 20);
  story.figures(0);
  story.machines[1]->recording_store.extra_latency = 2500ms;
  ASSERT_TRUE(drains_within(story, 0, 5min));
  EXPECT_EQ(planted_on_others(story, 0, 20), 20);
}

TEST(HandOver, OutlastsALinkThatLosesMuch) {
  Recorded story(three_sites());
  story.retire({2});
  plant(story, 0, 2);
  fault::degrade(story, 0, {.loss_pct = 10}, kForGood);
  ASSERT_TRUE(drains_within(story, 0, 10min));
  EXPECT_EQ(planted_on_others(story, 0, 2), 2);
}

TEST(HandOver, OutlastsABlipOfItsOwnLink) {
  for (const Duration blip : {1s, 20s}) {
    Recorded story;
    const Fixture& match = story.play_to_the_end();
    story.retire({story.home(match, 0)});
    fault::isolate(story, story.home(match, 1), blip);
    ASSERT_TRUE(drains_within(story, story.home(match, 1), blip + 10s));
    story.machines[story.home(match, 1)]->recording_store.wipe();
    story.run_for(2s);
    EXPECT_EQ(story.verify(match, story.home(match, 2)), std::nullopt);
  }
}

TEST(HandOver, PassesOverAHomeThatHasEvictedTheRecording) {
  Recorded story;
  const Fixture& match = story.play_to_the_end();
  evict_all(story, story.home(match, 0));
  story.retire({story.home(match, 1)});
  EXPECT_EQ(story.verify(match, story.home(match, 2)), std::nullopt);
}

TEST(HandOver, PassesOnThatARecordingWasEvicted) {
  Recorded story;
  const Fixture& match = story.play_to_the_end();
  const std::vector holders{story.home(match, 0), story.home(match, 1)};
  for (const Node relay : holders) evict_all(story, relay);
  ASSERT_EQ(story.verify(match, story.home(match, 2)), recording::Missing::Why::kEvicted);
  for (const Node relay : holders) {
    story.retire({relay});
    story.machines[relay]->start();
    story.run_for(5s);
  }
  const auto why = story.verify(match, story.home(match, 2));
  EXPECT_EQ(why, recording::Missing::Why::kEvicted);
}

TEST(HandOver, GoesOnToALargerHomeIfTheFirstEvictsWhatItWasGiven) {
  Recorded story(three_sites());
  plant(story, 0, 12);
  usage_of(story, 1).allowed_bytes = 3U << 20;
  ASSERT_TRUE(drains_within(story, 0, 1min));
  EXPECT_EQ(planted_on_others(story, 0, 12), 12);
}

TEST(HandOver, HoldsUpNoMeshThatIsBeingStopped) {
  for (const bool together : {false, true}) {
    Recorded story(three_sites());
    story.play_to_the_end();
    for (Node relay = 0; together && relay < 3; ++relay) story.machines[relay]->drain();
    for (Node relay = 0; relay < 3; ++relay) EXPECT_TRUE(drains_within(story, relay, 3s)) << together;
  }
}

bool exits_with_0(Recorded& story, Node relay) {
  EXPECT_TRUE(drains_within(story, relay, 10s));
  story.run_for(1ms);
  return story.machines[relay]->drain_debt.empty();
}

TEST(HandOver, LeavesLastCopiesWithSuccessOnlyIfEveryRelayIsSeenToStop) {
  for (const bool together : {false, true}) {
    Recorded story(three_sites());
    plant(story, 2, 1);
    fault::crash(story, 2, 1s);
    story.run_for(10s);
    for (Node relay = 0; together && relay < 3; ++relay) story.machines[relay]->drain();
    for (Node relay = 0; relay < 3; ++relay) EXPECT_EQ(exits_with_0(story, relay), together || relay < 2);
  }
}

TEST(HandOver, IsUnsureOfAStopOnceAMatchHasHeldItUpBeyondTheRest) {
  Recorded story;
  Fixture& match = story.play_recorded();
  for (const auto& machine : story.machines) machine->drain();
  story.run_for(10s);
  std::vector<Node> late;
  for (const auto& machine : story.machines) {
    if (machine->is_running()) late.push_back(machine->node());
  }
  ASSERT_EQ(late.size(), 2);
  story.ask(late[0], request::End{match.id()});
  for (const Node relay : late) EXPECT_FALSE(exits_with_0(story, relay));
}

TEST(HandOver, ReachesARelayThatIsNoHomeIfNoHomeStays) {
  Layout layout = region();
  layout.sites.resize(7, {{5, 5}});
  Recorded story(layout);
  const Fixture& match = story.play_to_the_end();
  std::vector<Node> homes;
  for (std::size_t rank = 0; rank < 5; ++rank) homes.push_back(story.home(match, rank));
  story.retire(homes);
  Node reader = 0;
  while (std::ranges::count(homes, reader) != 0) ++reader;
  EXPECT_EQ(story.verify(match, reader), std::nullopt);
}

TEST(HandOver, HoldsUpNoRelayThatStartedAfterTheOthersHadDrained) {
  Recorded story(three_sites());
  story.run_for(10s);
  plant(story, 0, 1);
  for (const Node relay : std::array<Node, 3>{2, 1, 0}) ASSERT_TRUE(drains_within(story, relay, 10s));
  story.machines[0]->start();
  story.run_for(2s);
  EXPECT_FALSE(exits_with_0(story, 0));
}

TEST(Absences, OfAHomeHoldUpMendingForMinutesOnly) {
  Recorded story;
  const Fixture& match = story.play_to_the_end();
  story.lose_with_its_disk(story.home(match, 0), kForGood);
  story.run_for(6min);
  story.lose_with_its_disk(story.home(match, 1), kForGood);
  EXPECT_EQ(story.verify(match, story.home(match, 2)), std::nullopt);
}

TEST(Refusals, ByEveryHomeLeavePiecesOnTheSeatsOwnDisks) {
  Layout layout = region();
  layout.sites.resize(9, {{5, 5}});
  Recorded story(layout);
  Fixture& match = story.play_recorded();
  for (std::size_t rank = 0; rank < 5; ++rank) usage_of(story, story.home(match, rank)).allowed_bytes = 0;
  ASSERT_TRUE(std::ranges::any_of(match.roll().newest().seats, [&](RelayId seat) {
    return usage_of(story, node_of(seat)).allowed_bytes > 0;
  }));
  story.run_for(10s);
  story.finish(match);
  story.run_for(5s);
  std::uint64_t held = 0;
  for (const auto& machine : story.machines) held += machine->recording_store.usage.recordings;
  EXPECT_GT(held, 0U);
}

TEST(Evictions, ByOneFullDiskLeaveARecordingOnTwoSites) {
  for (const bool running : {true, false}) {
    Recorded story(three_sites());
    Fixture& match = story.play_recorded();
    story.run_for(10s);
    if (!running) story.finish(match);
    evict_all(story, story.home(match, 0));
    story.ask(0, recording::Locate{match.id()});  // A simulated disk reports only when it is asked.
    story.run_for(10s);
    if (running) story.finish(match);
    story.run_for(10s);
    story.lose_with_its_disk(story.home(match, 1), kForGood);
    EXPECT_EQ(story.verify(match, story.home(match, 2)), std::nullopt) << running;
  }
}

TEST(Evictions, ForAgeMakeNoHomePassOldRecordingsAround) {
  Recorded story(three_sites());
  for (Node relay = 0; relay < 3; ++relay)
    usage_of(story, relay).allowed_bytes = (8U << 20) + relay * 600'000;
  for (Node relay = 0; relay < 3; ++relay) plant(story, relay, 12);
  for (Node relay = 0; relay < 3; ++relay) {
    fault::crash(story, relay, 1s);
    story.run_for(10s);
  }
  ASSERT_GT(usage_of(story, 2).recordings, usage_of(story, 0).recordings);
  story.retire({2});
  for (Node relay = 0; relay < 2; ++relay)
    EXPECT_EQ(usage_of(story, relay).evictions + usage_of(story, relay).recordings, 12U);
}

TEST(Refusals, LeaveASecondCopyOwedUntilThereIsRoom) {
  Recorded story(three_sites());
  for (Node relay = 1; relay < 3; ++relay) usage_of(story, relay).allowed_bytes = 0;
  const Fixture& match = story.play_to_the_end();
  usage_of(story, 1).allowed_bytes = 1U << 30;
  story.ask(0, recording::Locate{match.id()});
  story.run_for(10s);
  story.lose_with_its_disk(0, kForGood);
  EXPECT_EQ(story.verify(match, 1), std::nullopt);
}

TEST(HandOver, F941OwesNothingThatLiesPastAnothersEnd) {
  Recorded story(three_sites());
  story.run_for(10s);
  const MatchId match = recording::recorded_id(0);
  for (const Node relay : {Node{0}, Node{1}}) {
    story.machines[relay]->recording_store.execute(
        std::vector<recording::Task>{recording::Offer{0, {match, {110U + relay, 115}}, Bytes(9)},
                                     recording::Offer{0, {match, {0, 110}, true}, Bytes(9)}});
  }
  EXPECT_TRUE(drains_within(story, 0, 5s));
}

}  // namespace
}  // namespace tw::sim
