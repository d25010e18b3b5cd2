// A backend that gets 410 never asks again, so that answer needs proof, and must name the true cause.
#include "tests/base/known_bug.h"
#include "tests/recording/stocked.h"

namespace tw::sim {
namespace {

using enum Stocked::Kind;

void evict_all(Stocked& story, Node relay) {
  const std::uint64_t budget = std::exchange(story.usage(relay).allowed_bytes, 0);
  while (story.usage(relay).recordings > 0) story.machines[relay]->recording_store.execute({});
  story.usage(relay).allowed_bytes = budget;
}

std::optional<Why> why_missing(Recorded& story, const MatchId& match, Node via = 0) {
  const Reply reply = story.ask(via, recording::Locate{match});
  const auto* const missing = std::get_if<Missing>(&reply);
  return missing != nullptr ? std::optional(missing->why) : std::nullopt;
}

TEST(FinalAnswers, F654AreNotGivenOfARecordingThatKeepsMoving) {
  for (const bool evicts : {false, true}) {
    Stocked story({1, 1, 1});
    for (Node relay = 0; relay < 3; ++relay)
      story.machines[relay]->recording_store.extra_latency = relay * 40ms;
    const Stocked::Item item = *story.plant(kRecording, 1, {0}).begin();
    Node holder = 0;
    const std::function<void()> move_on = [&] {
      const Node from = std::exchange(holder, static_cast<Node>((holder + 1 + story.dice.next() % 2) % 3));
      story.put(item, holder);
      evicts ? evict_all(story, from) : story.lose_recordings(from);
      story.timeline.after(30ms, move_on);
    };
    move_on();
    for (int search = 0; search < 60; ++search)
      ASSERT_EQ(why_missing(story, item.second).value_or(Why::kUnavailable), Why::kUnavailable) << evicts;
  }
}

TEST(FinalAnswers, F654WaitForASalvage) {
  Stocked story({1, 1, 1});
  story.usage(1).salvaging = true;
  EXPECT_EQ(why_missing(story, story.new_match()), Why::kUnavailable);
  story.usage(1).salvaging = false;
  EXPECT_EQ(why_missing(story, story.new_match()), Why::kIncomplete);
}

TEST(FinalAnswers, F654WaitWhileAJoinedRelayMayHoldAPiece) {
  Layout layout = region();
  layout.sites[0].joined = 1;
  Recorded story(layout);
  story.machines.back()->start();
  story.run_for(5s);
  const recording::Task start = recording::Offer{0, {recording::recorded_id(1), {0, 1}}, Bytes(9)};
  story.machines[1]->recording_store.execute({&start, 1}, story.machines[1]->now());
  story.run_for(5min);
  EXPECT_EQ(why_missing(story, recording::recorded_id(1)), Why::kUnavailable);
  story.run_for(1min);
  EXPECT_EQ(why_missing(story, recording::recorded_id(1)), Why::kIncomplete);
}

TEST(FinalAnswers, F215NameEvictionThoughEveryDiskIsReplacedInTurn) {
  Stocked story({1, 1, 1, 1});
  story.usage(3).allowed_bytes = 0;
  Stocked::Items evicted = story.plant(kRecording, 4000, {0});
  story.usage(0).allowed_bytes = 4U << 20;
  while (story.usage(0).room().is_shrinking()) story.machines[0]->recording_store.execute({});
  story.usage(0).allowed_bytes = story.usage(1).allowed_bytes;
  evicted = story.missing(evicted);
  ASSERT_GT(evicted.size(), 3000);
  for (Node relay = 0; relay < story.count(); ++relay)
    fault::degrade(story, relay, {.loss_pct = 2}, kForGood);
  for (Node relay = 0; relay < story.count(); ++relay) {
    ASSERT_EQ(story.drain(relay, 20s), 0);
    story.machines[relay]->recording_store.wipe();
    story.machines[relay]->start();
    story.run_for(5s);
  }
  for (int count = 0; const auto& [kind, match] : evicted) {
    if (++count % 100 != 0) continue;
    ASSERT_EQ(why_missing(story, match), Why::kEvicted);
  }
  EXPECT_EQ(why_missing(story, story.new_match()), Why::kIncomplete);
}

TEST(FinalAnswers, NameEvictionThoughTheDiskThatKnewIsLost) {
  Stocked story({1, 1, 1});
  const MatchId match = story.plant(kRecording, 1, {1}).begin()->second;
  evict_all(story, 1);
  story.lose_with_its_disk(1, 1s);
  story.run_for(10s);
  const std::optional<Why> why = why_missing(story, match);
  KNOWN_BUG("F215") EXPECT_EQ(why, Why::kEvicted);
  EXPECT_EQ(why, Why::kIncomplete);
}

TEST(FinalAnswers, F215RuleOutNoEvictionThatALostDiskMayHaveKnownOf) {
  for (const bool start_is_kept : {false, true}) {
    Stocked story({1, 1, 1});
    const MatchId match = story.plant(kRecording, 1, {1}).begin()->second;
    const recording::Task start = recording::Offer{0, {match, {0, 1}}, Bytes(9)};
    if (start_is_kept) story.machines[2]->recording_store.execute({&start, 1}, story.machines[2]->now());
    evict_all(story, 1);
    story.lose_with_its_disk(1, 1s);
    story.run_for(1min);
    const auto missing = std::get<Missing>(story.ask(0, recording::Locate{match}));
    EXPECT_EQ(missing.why, Why::kIncomplete);
    EXPECT_THAT(missing.detail, testing::HasSubstr("or it was evicted and no disk remembers"));
    EXPECT_EQ(missing.detail.find("breaks off") != std::string::npos, start_is_kept);
  }
}

TEST(Searches, F947LookBeyondTheHomesBeforeSayingThatARecordingIsStillBeingWritten) {
  Layout layout = region();
  layout.sites.resize(9, {{5, 5}});
  Recorded story(layout);
  Fixture& match = story.play_recorded();
  story.run_for(10s);
  story.finish(match);
  // It is whole where a former home would have it, and pieces have just come to the present ones.
  const Node former = node_of(Homes(*story.mesh).others_of(slot_of(match.id())).front());
  for (const auto& machine : story.machines) machine->recording_store.wipe();
  story.machines[former]->recording_store.execute(
      std::vector<recording::Task>{recording::Offer{0, {match.id(), {0, 9}, true}, Bytes(9)}});
  EXPECT_EQ(why_missing(story, match.id()), std::nullopt);
}

}  // namespace
}  // namespace tw::sim
