// With equal budgets, the lone relay of a small site is full long before the relays of a large one.
#include "tests/recording/recorded.h"

namespace tw::sim {
namespace {

constexpr Node kLargeSiteRelays = 4;
constexpr Node kLoneB = kLargeSiteRelays;
constexpr Node kLoneC = kLargeSiteRelays + 1;

Layout uneven_sites() {
  Layout layout = region();
  layout.sites.resize(3);
  layout.sites[0].relays = kLargeSiteRelays;
  return layout;
}

void set_equal_budgets(Recorded& story) {
  for (const auto& machine : story.machines) machine->recording_store.usage.allowed_bytes = 4U << 20;
}

void leave_no_spare_room(Recorded& story, Node relay) {
  recording::Usage& usage = story.machines[relay]->recording_store.usage;
  usage.allowed_bytes = usage.bytes / 7 * 8 - 8;
}

/// Spends its budget on newer recordings, the same on every relay, so that it evicts the match.
void crowd_out(Recorded& story, Node relay, const Fixture& match) {
  MemoryRecordings& store = story.machines[relay]->recording_store;
  std::vector<recording::Task> offers{recording::Offer{0, {match.id(), {0, 1}}, Bytes(100)}};
  store.execute(offers, story.machines[relay]->now());
  offers.clear();
  for (std::uint8_t number = 0; number < 100; ++number) {
    for (recording::Position first = 0; first < 4; ++first) {
      offers.emplace_back(recording::Offer{
          0, {recording::recorded_id(number), {first, first + 1}, first == 3}, Bytes(16'000, number)});
    }
  }
  store.execute(offers, story.machines[relay]->now() + 1s);
  const recording::Task seek = recording::Seek{0, match.id()};
  const auto held = std::get<recording::Holdings>(store.execute({&seek, 1}).answers[0]);
  ASSERT_TRUE(held.evicted && held.spans.empty());
  ASSERT_FALSE(store.usage.room().has_spare());
}

struct LastCopy {
  const Fixture& match;
  Node holder;
};

/// A recording that both lone relays have evicted, and that its home in the large site still has.
LastCopy leave_last_copy(Recorded& story) {
  set_equal_budgets(story);
  for (;;) {
    const Fixture& match = story.play_to_the_end();
    const Node holder = std::min(story.home(match, 0), story.home(match, 1));
    if (holder >= kLargeSiteRelays) continue;
    for (const Node lone : {kLoneB, kLoneC}) crowd_out(story, lone, match);
    return {match, holder};
  }
}

TEST(UnevenSites, ADrainGivesWhatFullHomesEvictedToARelayWithRoom) {
  for (const bool full : {false, true}) {
    Recorded story(uneven_sites());
    const auto [match, holder] = leave_last_copy(story);
    if (full) leave_no_spare_room(story, holder);
    ASSERT_EQ(story.verify(match, kLoneB), std::nullopt) << full;
    story.retire({holder});
    story.run_for(2s);
    EXPECT_EQ(story.verify(match, kLoneB), std::nullopt) << full;
  }
}

TEST(UnevenSites, ADrainWithRoomToSpareWaitsIfNobodyElseHasAny) {
  Recorded story(uneven_sites());
  const Node holder = leave_last_copy(story).holder;
  for (Node relay = 0; relay < kLargeSiteRelays; ++relay) {
    if (relay != holder) story.machines[relay]->recording_store.usage.allowed_bytes = 0;
  }
  story.machines[holder]->drain();
  story.run_for(30s);
  EXPECT_TRUE(story.machines[holder]->is_running());
}

TEST(UnevenSites, ADrainLetsGoOfWhatAgeHasTakenFromAllTheOthers) {
  Recorded story;
  set_equal_budgets(story);
  const Fixture& match = story.play_to_the_end();
  // As a relay that has just joined a full mesh comes to be.
  const Node roomy = story.home(match, 0);
  for (std::size_t rank = 1; rank < 5; ++rank) crowd_out(story, story.home(match, rank), match);
  story.machines[roomy]->drain();
  EXPECT_TRUE(story.run_until([&] { return !story.machines[roomy]->is_running(); }, 10s));
}

TEST(UnevenSites, ARelayWithALargerBudgetStopsPromptlyThoughTheOthersAreFull) {
  Recorded story;
  set_equal_budgets(story);
  const Fixture& match = story.play_to_the_end();
  Machine& large = *story.machines[story.home(match, 0)];
  large.recording_store.usage.allowed_bytes *= 4;
  for (std::size_t rank = 1; rank < 5; ++rank) crowd_out(story, story.home(match, rank), match);
  large.drain();
  const auto has_exited = [&] { return !large.is_running(); };
  EXPECT_TRUE(story.run_until(has_exited, 20s));
  story.run_for(1ms);
  EXPECT_EQ(large.drain_debt, "another relay to take 1 of its recordings");
}

TEST(UnevenSites, NothingIsMendedOntoARelayThatIsLeaving) {
  Recorded story(uneven_sites());
  const auto [match, holder] = leave_last_copy(story);
  for (Node relay = 0; relay < kLargeSiteRelays; ++relay) {
    if (relay != holder) story.machines[relay]->recording_store.usage.allowed_bytes = 0;
  }
  story.machines[holder]->drain();
  story.run_for(1s);
  const std::uint64_t before = story.machines[holder]->recording_store.usage.recordings;
  // Recordings with one copy, and no relay that stays to take a second.
  story.machines[kLoneC]->recording_store.usage.allowed_bytes = 0;
  for (std::uint8_t number = 100; number < 140; ++number) {
    const recording::Task offer =
        recording::Offer{0, {recording::recorded_id(number), {0, 1}, true}, Bytes(100)};
    story.machines[kLoneB]->recording_store.execute({&offer, 1}, story.machines[kLoneB]->now() + 1s);
  }
  fault::crash(story, kLoneB, 1s);
  story.run_for(3s);
  story.ask(kLoneB, recording::Locate{match.id()});  // A simulated disk reports only when it is asked.
  story.run_for(30s);
  ASSERT_TRUE(story.machines[holder]->is_running());
  EXPECT_EQ(story.machines[holder]->recording_store.usage.recordings, before);
}

TEST(UnevenSites, AllOfTheLargeSiteStopsPromptlyThoughTheOthersAreFull) {
  Recorded story(uneven_sites());
  const Node holder = leave_last_copy(story).holder;
  for (Node relay = 0; relay < kLargeSiteRelays; ++relay) story.machines[relay]->drain();
  const auto has_exited = [&] { return !story.machines[holder]->is_running(); };
  EXPECT_TRUE(story.run_until(has_exited, 20s));
  story.run_for(1ms);
  EXPECT_EQ(story.machines[holder]->drain_debt, "another relay to take 1 of its recordings");
}

TEST(UnevenSites, ARecordingIsNotCalledEvictedWhileARelayThatIsNoHomeHasIt) {
  Recorded story(uneven_sites());
  const auto [match, holder] = leave_last_copy(story);
  story.retire({holder});
  story.machines[holder]->recording_store.usage.allowed_bytes = 0;
  story.machines[holder]->start();
  story.run_for(10s);
  EXPECT_EQ(story.verify(match, kLoneB), std::nullopt);
}

TEST(UnevenSites, WhatAFullHomeEvictedIsCopiedToAHomeWithRoom) {
  for (const bool full : {false, true}) {
    Recorded story;
    set_equal_budgets(story);
    const Fixture& match = story.play_to_the_end();
    if (full) leave_no_spare_room(story, story.home(match, 1));
    for (const std::size_t rank : {0, 4}) crowd_out(story, story.home(match, rank), match);
    story.ask(0, recording::Locate{match.id()});  // A simulated disk reports only when it is asked.
    story.run_for(20s);
    story.lose_with_its_disk(story.home(match, 1), kForGood);
    EXPECT_EQ(story.verify(match, story.home(match, 2)), std::nullopt) << full;
  }
}

}  // namespace
}  // namespace tw::sim
