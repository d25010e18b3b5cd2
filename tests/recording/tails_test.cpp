// The pieces that are saved with a result.
#include "tests/base/known_bug.h"
#include "tests/recording/recorded.h"

namespace tw::sim {
namespace {

void end_until_stored(Recorded& story, Fixture& match, std::size_t sites) {
  story.machines[match.authority()]->ask(request::End{match.id()}, [](const Reply& /*reply*/) {});
  for (int looks = 0; story.sites_that_stored(match.id()) < sites; ++looks) {
    ASSERT_LT(looks, 10'000);
    story.run_for(1ms);
  }
}

void cut_all_power(Recorded& story) {
  for (const auto& machine : story.machines) {
    fault::crash(story, machine->node(), 1s);
    machine->recording_store.extra_latency = {};
  }
  story.heal();
}

TEST(Tails, OutliveTheCrashOfEveryRelayOnceAnyDiskHasTheResult) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Layout layout = region();
    layout.backbone = {.jitter = 10ms, .loss_pct = seed % 2 == 0 ? 5.0 : 0.0};
    Recorded story(layout, seed);
    // No piece reaches a file of recordings, so the tail is the whole of it.
    for (const auto& machine : story.machines) machine->recording_store.extra_latency = kForGood;
    Fixture& match = story.play_recorded();
    story.run_for(10s);
    end_until_stored(story, match, 1);
    cut_all_power(story);
    story.finish(match);
    EXPECT_EQ(story.verify(match, 0), std::nullopt) << seed;
    story.run_for(10s);
    for (const auto& machine : story.machines) EXPECT_TRUE(machine->disk.tails().empty()) << seed;
  }
}

TEST(Tails, GoToHomesThatOnlySeemLost) {
  Recorded story;
  Fixture& match = story.play_recorded();
  const Node authority = match.authority();
  story.machines[authority]->closed_port = kControlPort;
  story.run_for(5s);
  ASSERT_EQ(match.authority(), authority);
  for (const auto& machine : story.machines) machine->recording_store.extra_latency = kForGood;
  end_until_stored(story, match, 2);
  story.machines[authority]->closed_port.reset();
  story.lose_with_its_disk(authority, 1s);
  cut_all_power(story);
  story.finish(match);
  EXPECT_EQ(story.verify(match, 0), std::nullopt);
}

TEST(Tails, ThatNoTrunkCarriesCostNoResultAndAreNotCalledLost) {
  Layout layout = region();
  layout.sites.resize(9, {{5, 5}});
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Recorded story(layout, seed);
    Fixture& match = story.play_recorded();
    story.run_for(1s);
    for (const auto& machine : story.machines)
      fault::degrade(story, machine->node(), {.mtu = 1000}, kForGood);
    const Instant began = story.timeline.now();
    story.finish(match);
    EXPECT_LT(story.timeline.now() - began, 3s) << seed;
    cut_all_power(story);
    story.run_for(1s);
    EXPECT_EQ(story.verify(match, 0), std::nullopt) << seed;
  }
}

TEST(Pieces, ThatNoTrunkCarriesAreKeptOnTheirOwnRelaysDisk) {
  Layout layout = region();
  layout.sites.resize(9, {{5, 5}});
  Recorded story(layout);
  const Fixture& match = story.play_recorded();
  const Node authority = match.authority();
  story.run_for(5s);
  for (const auto& machine : story.machines) {
    machine->recording_store.wipe();
    fault::degrade(story, machine->node(), {.mtu = 1000}, kForGood);
  }
  story.run_for(30s);
  EXPECT_EQ(story.machines[authority]->recording_store.usage.recordings, 1U);
}

TEST(Tails, OnADiskThatCannotBeReadLeaveTheRecordingUnavailable) {
  Recorded story;
  for (const auto& machine : story.machines) machine->recording_store.extra_latency = kForGood;
  Fixture& match = story.play_recorded();
  story.finish(match);
  cut_all_power(story);
  for (const auto& machine : story.machines) machine->disk.set_unreadable(true);
  story.run_for(2s);
  EXPECT_EQ(story.verify(match, 0), Why::kUnavailable);
  for (const auto& machine : story.machines) machine->disk.set_unreadable(false);
  story.run_for(15s);
  EXPECT_EQ(story.verify(match, 0), std::nullopt);
}

/// They fill its outbox at its next start.
void back_up(Recorded& story, Node relay, const MatchId& match, recording::Position pieces) {
  Bytes frame(recording::Piece::kFrameBytesMax);
  std::vector<recording::Piece> tail;
  for (recording::Position first = 0; first < pieces; ++first)
    tail.push_back({{match, {100'000 + first, 100'001 + first}}, frame});
  story.machines[relay]->disk.execute({{0, store::PutAll{{}, tail}}});
}

TEST(Tails, K7AreKeptThoughTheHomesHaveNoMemoryForThem) {
  Layout layout = region();
  layout.sites.resize(9, {{5, 5}});
  Recorded story(layout);
  for (const auto& machine : story.machines) machine->recording_store.extra_latency = kForGood;
  const Homes homes(*story.mesh);
  Fixture* away = &story.play_recorded();
  while (homes.includes(slot_of(away->id()), story.machines[away->authority()]->relay().id))
    away = &story.play_recorded();
  Fixture& match = *away;
  for (const RelayId home : homes.of(match.id())) {
    back_up(story, node_of(home), recording::recorded_id(1), 560);
    fault::crash(story, node_of(home), 1s);
    story.run_for(4s);
  }
  const Instant began = story.timeline.now();
  story.finish(match);
  EXPECT_LT(story.timeline.now() - began, 3s);
  cut_all_power(story);
  story.run_for(10s);
  EXPECT_EQ(story.verify(match, 0), std::nullopt);
}

TEST(Tails, K7AreKeptHoweverLong) {
  Recorded story;
  for (const auto& machine : story.machines) machine->recording_store.extra_latency = kForGood;
  Fixture& match = story.play_recorded();
  for (std::size_t bytes = 0; bytes < 1U << 20; bytes += TW_COMMAND_BYTES_MAX) {
    BackendOrder order{.bytes = Bytes(TW_COMMAND_BYTES_MAX)};
    for (std::uint8_t& byte : order.key) byte = static_cast<std::uint8_t>(story.dice.next());
    for (std::uint8_t& byte : order.bytes) byte = static_cast<std::uint8_t>(story.dice.next());
    story.ask(match.authority(), request::Order{match.id(), order});
  }
  end_until_stored(story, match, 1);
  cut_all_power(story);
  story.finish(match);
  story.run_for(10s);
  EXPECT_EQ(story.verify(match, 0), std::nullopt);
}

TEST(Tails, F940CostNoResultIfNeitherATrunkNorTheirOwnDiskTakesThem) {
  Recorded story;
  Fixture& match = story.play_recorded();
  story.run_for(1s);
  for (const auto& machine : story.machines) {
    machine->recording_store.extra_latency = kForGood;
    fault::degrade(story, machine->node(), {.mtu = 1000}, kForGood);
  }
  fault::fill_disk(story, match.authority(), kForGood);
  const Instant began = story.timeline.now();
  story.finish(match);
  EXPECT_LT(story.timeline.now() - began, 3s);
}

TEST(Tails, OutliveTheirOnlyDiskAndEverySeat) {
  Recorded story;
  Fixture& match = story.play_recorded();
  const Node authority = match.authority();
  for (const auto& machine : story.machines) {
    machine->recording_store.extra_latency = kForGood;
    fault::degrade(story, machine->node(), {.mtu = 1000}, kForGood);
  }
  story.run_for(1s);
  story.finish(match);
  story.lose_with_its_disk(authority, 1s);
  cut_all_power(story);
  story.run_for(1min);
  const std::optional<Why> why = story.verify(match, 0);
  KNOWN_BUG("K7") EXPECT_EQ(why, std::nullopt);
  // No part is passed off as the whole, and the result does not go with it.
  for (const auto& machine : story.machines) {
    EXPECT_THAT(story.verify(match, machine->node()), testing::AnyOf(Why::kIncomplete, Why::kUnavailable));
    const Reply reply = story.ask(machine->node(), request::ReadResult{match.id()});
    EXPECT_TRUE(std::holds_alternative<reply::Saved>(reply));
  }
}

}  // namespace
}  // namespace tw::sim
