// Whether a recording is whole after faults, and what a download is told if it is not to be had.
#include "control/results/homes.h"
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

using Why = recording::Missing::Why;

class Recording : public Stage {
 public:
  explicit Recording(std::size_t sites = 5, std::uint64_t seed = 1)
      : Stage(prop_region({.tick_rate = 20}, sites), seed) {}

  void begin() {
    request::Create recorded = lobby(1);
    recorded.record = true;
    match = open(recorded);
  }

  void play_to_the_end() {
    begin();
    ASSERT_TRUE(saves(0, match));
    run_for(40s);
    ASSERT_EQ(why_missing(0), std::nullopt);
  }

  std::optional<Why> why_missing(Node via) {
    const Reply reply = ask(via, recording::Locate{match});
    const auto* const missing = std::get_if<recording::Missing>(&reply);
    return missing != nullptr ? std::optional(missing->why) : std::nullopt;
  }

  [[nodiscard]] Node home(std::size_t rank) const { return node_of(Homes(*mesh).of(match)[rank]); }

  bool is_whole_without(RelayId relay) {
    const Whereabouts& now = roll(match).newest();
    return now.whole && std::ranges::count(now.seats, relay) == 0;
  }

  std::size_t holders() {
    return std::ranges::count_if(
        machines, [](const auto& machine) { return machine->recording_store.usage.recordings > 0; });
  }

  MatchId match;
};

TEST(RecordedMatches, KeepTheirEndThoughTheTwoSeatsThatSawItCrashAtTheSave) {
  Recording story;
  story.begin();
  const std::array witnesses{story.seat(story.match, 0), story.seat(story.match, 1)};
  const Node survivor = story.seat(story.match, 2);
  fault::pause(story, survivor, 300ms);
  fault::isolate(story, survivor, 300ms);
  story.machines[witnesses[0]]->ask(request::End{story.match}, [](const Reply& /*reply*/) {});
  for (int looks = 0; story.sites_that_stored(story.match) < 2; ++looks) {
    ASSERT_LT(looks, 2000);
    story.run_for(1ms);
  }
  for (const Node seat : witnesses) fault::crash(story, seat, 1s);
  story.run_for(60s);
  const bool saved =
      std::holds_alternative<reply::Saved>(story.ask(survivor, request::ReadResult{story.match}));
  ASSERT_TRUE(saved);
  const std::optional<Why> why = story.why_missing(survivor);
  EXPECT_EQ(why, std::nullopt);
}

TEST(RecordedMatches, KeepTheirEndThoughTheOnlyTwoRelaysInReachCrashAtTheSave) {
  Recording story(3);
  story.begin();
  const std::array witnesses{story.seat(story.match, 0), story.seat(story.match, 1)};
  const Node survivor = story.seat(story.match, 2);
  fault::isolate(story, survivor, 3s);
  story.run_for(1s);
  // A disk gathers pieces for this long before it commits them.
  for (const Node seat : witnesses) story.machines[seat]->recording_store.extra_latency = 100ms;
  story.machines[witnesses[0]]->ask(request::End{story.match}, [](const Reply& /*reply*/) {});
  for (int looks = 0; story.sites_that_stored(story.match) < 2; ++looks) {
    ASSERT_LT(looks, 1500);
    story.run_for(1ms);
  }
  for (const Node seat : witnesses) fault::crash(story, seat, 1s);
  story.run_for(60s);
  ASSERT_TRUE(std::holds_alternative<reply::Saved>(story.ask(survivor, request::ReadResult{story.match})));
  const std::optional<Why> why = story.why_missing(survivor);
  EXPECT_EQ(why, std::nullopt);
}

TEST(RecordedMatches, AreWholeThoughAStandbyDiesBeforeItLearnsThatANewSeatIsCommitted) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    Recording story(6, seed);
    story.begin();
    story.run_for(3s);
    const std::vector<RelayId> founders = story.roll(story.match).newest().seats;
    story.machines[node_of(founders[0])]->loses_cuts = true;
    for (const RelayId founder : {founders[2], founders[1], founders[0]}) {
      fault::crash(story, node_of(founder), 3s);
      for (int looks = 0; !story.is_whole_without(founder); ++looks) {
        ASSERT_LT(looks, 5000);
        story.run_for(1ms);
      }
    }
    story.run_for(5s);
    ASSERT_TRUE(story.saves(0, story.match));
    story.run_for(5s);
    EXPECT_EQ(story.why_missing(0), std::nullopt);
  }
}

TEST(RecordedMatches, AreWholeThoughEachSeatCrashesAsSoonAsTheLastHasBeenReplaced) {
  std::array<std::size_t, 3> ranks{0, 1, 2};
  do {
    SCOPED_TRACE(testing::PrintToString(ranks));
    Recording story(6);
    for (const auto& machine : story.machines) machine->recording_store.extra_latency = 100ms;
    story.begin();
    story.run_for(3s);
    const std::vector<RelayId> founders = story.roll(story.match).newest().seats;
    // What the authority sends may die with it.
    story.machines[node_of(founders[0])]->loses_cuts = true;
    for (const std::size_t rank : ranks) {
      fault::crash(story, node_of(founders[rank]), 3s);
      ASSERT_TRUE(story.run_until([&] { return story.is_whole_without(founders[rank]); }, 5s));
    }
    story.run_for(5s);
    ASSERT_TRUE(story.saves(0, story.match));
    story.run_for(5s);
    EXPECT_EQ(story.why_missing(0), std::nullopt);
  } while (std::ranges::next_permutation(ranks).found);
}

TEST(RecordedMatches, AreWholeThoughASeatThatSkippedRecordsSavesThemAndAllCrash) {
  Recording story(3);
  story.begin();
  const Node founder = story.seat(story.match, 0);
  const Node laggard = story.seat(story.match, 1);
  const Node third = story.seat(story.match, 2);
  story.run_for(24s);  // Until then, records are kept for a new seat. A piece also begins here.
  fault::isolate(story, laggard, 7s);
  story.run_for(8s);
  // Its player can now reach the match only by way of the laggard, so it moves there.
  for (const Node seat : {founder, third}) fault::cut(story, story.guests[0].node(), seat, kForGood);
  ASSERT_TRUE(story.run_until([&] { return story.seat(story.match, 0) == laggard; }, 3s));
  story.machines[laggard]->ask(request::End{story.match}, [](const Reply& /*reply*/) {});
  ASSERT_TRUE(story.run_until([&] { return story.sites_that_stored(story.match) >= 2; }, 2s));
  for (const Node seat : {founder, laggard, third}) fault::crash(story, seat, 1s);
  story.run_for(60s);
  EXPECT_EQ(story.why_missing(0), std::nullopt);
}

TEST(RecordedMatches, GetTheirSecondCopyBackWhileAnotherHomeIsDown) {
  Recording story;
  story.play_to_the_end();
  ASSERT_EQ(story.holders(), 2U);
  fault::crash(story, story.home(4), kForGood);
  fault::crash(story, story.home(0), 1s, fault::Disk::kEmpty);
  story.machines[story.home(0)]->recording_store.wipe();
  story.run_for(60s);
  EXPECT_GE(story.holders(), 2U);
}

TEST(RecordedMatches, AreNotCalledLostWhileTheFormerHomesThatHoldThemAreDown) {
  Recording story(9);
  story.play_to_the_end();
  // Homes follow the names of sites.
  Mesh moved = *story.mesh;
  const auto is_still_a_home = [&](std::size_t rank) {
    return Homes(moved).includes(slot_of(story.match), story.machines[story.home(rank)]->relay().id);
  };
  while (is_still_a_home(0) || is_still_a_home(1)) {
    for (Site& site : moved.sites) site.name += "x";
  }
  for (const std::size_t rank : {0, 1}) fault::crash(story, story.home(rank), kForGood);
  for (const auto& machine : story.machines) machine->reload(std::make_shared<const Mesh>(moved));
  story.run_for(5s);
  const std::optional<Why> why = story.why_missing(story.home(2));
  EXPECT_EQ(why, Why::kUnavailable);
  story.heal();
  story.run_for(5s);
  EXPECT_EQ(story.why_missing(story.home(2)), std::nullopt);
}

TEST(RecordedMatches, OneThatWasWholeIsNotCalledUnfinishedByARelayThatIsCutOff) {
  Recording story;
  story.begin();
  // The first home misses the end, so it holds only a start that came lately.
  story.run_for(20s);
  const Node apart = story.home(0);
  fault::isolate(story, apart, kForGood);
  story.run_for(2s);
  ASSERT_TRUE(story.saves(story.home(1), story.match));
  ASSERT_EQ(story.why_missing(story.home(1)), std::nullopt);
  EXPECT_EQ(story.why_missing(apart), Why::kUnavailable);
}

TEST(RecordedMatches, OneThatWasMendedIsStillEvictedBeforeANewerOne) {
  Recording story(2);
  MemoryRecordings& disk = story.machines[0]->recording_store;
  // Each is large enough that its eviction frees some pages.
  const auto record = [&] {
    story.begin();
    for (std::uint8_t number = 0; number < 40; ++number) {
      BackendOrder order{.key = {number}, .bytes = Bytes(TW_COMMAND_BYTES_MAX)};
      for (std::uint8_t& byte : order.bytes) byte = static_cast<std::uint8_t>(story.dice.next());
      story.ask(0, request::Order{story.match, order});
    }
    EXPECT_TRUE(story.saves(0, story.match));
    story.run_for(40s);
    return story.match;
  };
  const auto holds = [&](const MatchId& match) {
    const recording::Task seek = recording::Seek{0, match};
    return !std::get<recording::Holdings>(disk.execute({&seek, 1}).answers.at(0)).spans.empty();
  };
  const MatchId older = record();
  disk.wipe();
  const MatchId newer = record();
  ++disk.usage.losses;
  story.why_missing(0);
  story.run_for(30s);
  ASSERT_TRUE(holds(older) && holds(newer));
  disk.usage.allowed_bytes = disk.usage.bytes - 10'000;
  disk.execute({});
  ASSERT_NE(holds(older), holds(newer));
  EXPECT_TRUE(holds(newer));
}

TEST(RecordedMatches, OneThatIsShortForGoodSaysSoWhileAHomeIsRefilled) {
  Recording story;
  story.begin();
  story.run_for(20s);
  // Its start is lost, and the rest is stored.
  for (const auto& machine : story.machines) machine->recording_store.wipe();
  ASSERT_TRUE(story.saves(0, story.match));
  story.run_for(60s);
  ASSERT_EQ(story.why_missing(0), Why::kIncomplete);
  fault::crash(story, story.home(0), 1s);
  story.machines[story.home(0)]->recording_store.wipe();
  story.run_for(2s);
  const bool unfinished = story.run_until([&] { return story.why_missing(0) == Why::kStillWriting; }, 40s);
  EXPECT_FALSE(unfinished);
}

TEST(RecordedMatches, AreWholeThoughEachSeatCrashesBeforeAnyDiskHasTakenItsPieces) {
  Recording story(6);
  story.begin();
  const std::vector<RelayId> founders = story.roll(story.match).newest().seats;
  for (const RelayId founder : founders) story.machines[node_of(founder)]->loses_cuts = true;
  story.run_for(1min);
  for (const RelayId founder : founders) {
    fault::crash(story, node_of(founder), 10s);
    story.machines[node_of(founder)]->loses_cuts = false;
    ASSERT_TRUE(story.run_until([&] { return story.is_whole_without(founder); }, 5s));
  }
  story.run_for(15s);
  ASSERT_TRUE(story.saves(0, story.match));
  story.run_for(1min);
  const std::optional<Why> why = story.why_missing(0);
  EXPECT_EQ(why, std::nullopt);
}

/// Each command adds a KiB to the recording. Returns the seats, none of whose pieces has gone anywhere.
std::vector<RelayId> record_unplaced(Recording& story, int commands) {
  story.begin();
  std::vector<RelayId> founders = story.roll(story.match).newest().seats;
  for (const RelayId founder : founders) story.machines[node_of(founder)]->loses_cuts = true;
  BackendOrder command{.bytes = Bytes(TW_COMMAND_BYTES_MAX)};
  const auto noise = [&] { return static_cast<std::uint8_t>(story.dice.next()); };
  for (int count = 0; count < commands; ++count) {
    std::ranges::generate(command.key, noise);
    std::ranges::generate(command.bytes, noise);
    story.machines[0]->ask(request::Order{story.match, command}, [](const Reply& /*reply*/) {});
    story.run_for(40ms);
  }
  return founders;
}

TEST(RecordedMatches, AreSoThoughThosePiecesAreMoreThanASnapshotCarries) {
  Recording story(6);
  for (const RelayId founder : record_unplaced(story, 1200)) {
    fault::crash(story, node_of(founder), 10s);
    story.machines[node_of(founder)]->loses_cuts = false;
    ASSERT_TRUE(story.run_until([&] { return story.is_whole_without(founder); }, 5s));
  }
  story.run_for(15s);
  ASSERT_TRUE(story.saves(0, story.match));
  story.run_for(1min);
  EXPECT_EQ(story.why_missing(0), std::nullopt);
}

TEST(RecordedMatches, AndThoughTheAuthorityDiesWhileItHandsThemOver) {
  Recording story(6);
  const std::vector<RelayId> founders = record_unplaced(story, 3300);
  const auto crash = [&](RelayId founder) {
    fault::crash(story, node_of(founder), kForGood);
    story.machines[node_of(founder)]->loses_cuts = false;
  };
  const auto is_seated = [&](RelayId relay) {
    return std::ranges::count(story.roll(story.match).newest().seats, relay) > 0;
  };
  crash(founders[2]);
  ASSERT_TRUE(story.run_until([&] { return !is_seated(founders[2]); }, 5s));
  ASSERT_FALSE(story.is_whole_without(founders[2]));
  // The next new seat will be given everything, so it must be of no help.
  for (const auto& machine : story.machines) machine->loses_cuts |= !is_seated(machine->relay().id);
  crash(founders[0]);
  ASSERT_TRUE(story.run_until([&] { return story.is_whole_without(founders[0]); }, 10s));
  crash(founders[1]);
  story.run_for(15s);
  const Node survivor = node_of(story.roll(story.match).newest().seats[0]);
  ASSERT_TRUE(story.saves(survivor, story.match));
  story.run_for(1min);
  EXPECT_EQ(story.why_missing(survivor), std::nullopt);
}

TEST(RecordedMatches, F263AndThoughTheNewSeatTakesOverBeforeItHasThemAll) {
  Recording story(6);
  const std::vector<RelayId> founders = record_unplaced(story, 3300);
  const auto crash = [&](RelayId founder) {
    fault::crash(story, node_of(founder), kForGood);
    story.machines[node_of(founder)]->loses_cuts = false;
  };
  const auto seats = [&] { return story.roll(story.match).newest().seats; };
  crash(founders[2]);
  ASSERT_TRUE(story.run_until([&] { return std::ranges::count(seats(), founders[2]) == 0; }, 5s));
  ASSERT_FALSE(story.is_whole_without(founders[2]));
  // A seat that is leaving lets the other lead.
  story.machines[node_of(founders[1])]->drain();
  story.run_for(20ms);
  crash(founders[0]);
  ASSERT_TRUE(story.run_until([&] { return story.is_whole_without(founders[0]); }, 10s));
  ASSERT_NE(seats()[0], founders[1]);
  crash(founders[1]);
  story.run_for(15s);
  const Node survivor = node_of(seats()[0]);
  ASSERT_TRUE(story.saves(survivor, story.match));
  story.run_for(1min);
  EXPECT_EQ(story.why_missing(survivor), std::nullopt);
}

TEST(RecordedMatches, F350AreWholeThoughNoDiskTookWhatTheSeatThatSavesThemSkipped) {
  Recording story(3);
  story.begin();
  const Node laggard = story.seat(story.match, 1);
  const std::array others{story.seat(story.match, 0), story.seat(story.match, 2)};
  story.run_for(24s);
  for (const auto& machine : story.machines) machine->recording_store.extra_latency = kForGood;
  fault::isolate(story, laggard, 7s);
  story.run_for(8s);
  for (const Node seat : others) fault::cut(story, story.guests[0].node(), seat, kForGood);
  ASSERT_TRUE(story.run_until([&] { return story.seat(story.match, 0) == laggard; }, 3s));
  story.machines[laggard]->ask(request::End{story.match}, [](const Reply& /*reply*/) {});
  ASSERT_TRUE(story.run_until([&] { return story.sites_that_stored(story.match) >= 2; }, 2s));
  for (const auto& machine : story.machines) {
    fault::crash(story, machine->node(), 1s);
    machine->recording_store.extra_latency = {};
  }
  story.run_for(60s);
  EXPECT_EQ(story.why_missing(0), std::nullopt);
}

}  // namespace
}  // namespace tw::sim
