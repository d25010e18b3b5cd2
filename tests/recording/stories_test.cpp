// Recordings in the simulator: the production shards, control plane and tables, under faults.
#include "control/drain_proof.h"
#include "lab/sim/storm.h"
#include "tests/recording/recorded.h"

namespace tw::sim {
namespace {

TEST(Recordings, OnlyTheAuthoritySendsAndOnlyTwoHomesStore) {
  Recorded story;
  Fixture& match = story.play_recorded();
  story.run_for(10s);
  story.finish(match);
  for (Node relay = 0; relay < 5; ++relay) EXPECT_EQ(story.verify(match, relay), std::nullopt);
  story.run_for(8s);
  for (Node relay = 0; relay < 5; ++relay) {
    const recording::Figures figures = story.figures(relay);
    EXPECT_EQ(figures.bytes_sent > 0, relay == match.authority());
    EXPECT_EQ(figures.usage.recordings,
              relay == story.home(match, 0) || relay == story.home(match, 1) ? 1U : 0U);
    EXPECT_EQ(figures.waiting_bytes, 0U);
    EXPECT_EQ(figures.pieces_short, 0U);
  }
}

TEST(Recordings, AreFinishedByASeatThatOutlivesTheOthersAtTheEnd) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    Recorded story(region(), seed);
    Fixture& match = story.play_recorded();
    const std::vector<RelayId> seats = match.roll().newest().seats;
    for (const auto& machine : story.machines) fault::slow_disk(story, machine->node(), 300ms, 1s);
    bool finished = false;
    story.on_report = [&](Node /*relay*/, const Report& report) {
      finished |= std::holds_alternative<report::Finished>(report);
    };
    match.end();
    ASSERT_TRUE(story.run_until([&] { return finished; }, 2s));
    story.on_report = nullptr;
    story.run_for(100ms);
    for (const RelayId seat : {seats[0], seats[1]}) fault::crash(story, node_of(seat), 1s);
    story.run_for(4s);
    ASSERT_TRUE(match.result());
    EXPECT_EQ(story.verify(match, 0), std::nullopt) << seed;
  }
}

TEST(Recordings, AShortOneIsReadInOneRoundTrip) {
  Recorded story(far_flung());
  Fixture& match = story.play_recorded();
  story.run_for(10s);
  story.finish(match);
  story.run_for(3s);
  Instant located;
  EXPECT_EQ(story.verify(match, story.home(match, 2), [&] { located = story.timeline.now(); }), std::nullopt);
  EXPECT_LT(story.timeline.now() - located, 190ms);
}

TEST(Recordings, AnUnrecordedMatchCutsNothing) {
  Recorded story;
  bool cut = false;
  story.on_report = [&](Node /*relay*/, const Report& report) {
    cut |= std::holds_alternative<recording::Cut>(report);
  };
  Fixture& match = story.play(wired(2));
  story.finish(match);
  EXPECT_FALSE(recording::is_recorded(match.id()));
  EXPECT_FALSE(cut);
}

TEST(Recordings, SurviveTheLossOfAnySiteDuringTheMatchOrAfterIt) {
  for (Node lost = 0; lost < 5; ++lost) {
    for (const bool during : {true, false}) {
      Recorded story(region(), lost + 1);
      Fixture& match = story.play_recorded();
      story.run_for(3s + lost * 700ms);
      if (during) story.lose_with_its_disk(lost, kForGood);
      story.run_for(3s);
      story.finish(match);
      if (!during) story.lose_with_its_disk(lost, kForGood);
      EXPECT_EQ(story.verify(match, lost == 0 ? 1 : 0), std::nullopt) << int{lost} << during;
    }
  }
}

TEST(Recordings, SurviveEverySeatBeingReplacedWithinOneBlock) {
  for (const bool gently : {true, false}) {
    Recorded story(
        {.sites = {{{0, 0}}, {{8, 0}}, {{0, 10}}, {{14, 8}}, {{12, 16}}}, .rules = {.tick_rate = 20}});
    Fixture& match = story.play_recorded();
    for (const RelayId seat : std::vector(match.roll().newest().seats)) {
      if (gently) {
        fault::drain(story, node_of(seat), 2s);
      } else {
        fault::crash(story, node_of(seat), 2s);
      }
      story.run_for(3s);
    }
    story.finish(match);
    EXPECT_LT(match.result()->final_tick.value, recording::kBlockItems);
    EXPECT_EQ(story.verify(match, 0), std::nullopt) << gently;
  }
}

TEST(Recordings, StandbysSupplyWhatAnAuthorityTookWithIt) {
  Recorded story;
  Fixture& match = story.play_recorded();
  story.on_report = [&](Node relay, const Report& report) {
    const auto* const cut = std::get_if<recording::Cut>(&report);
    if (relay == 0 && cut != nullptr && cut->leading && cut->label.last)
      story.timeline.after({}, [&, relay] { story.lose_with_its_disk(relay, kForGood); });
  };
  story.finish(match);
  story.run_for(1s);
  story.on_report = nullptr;
  ASSERT_FALSE(story.machines[0]->is_running());
  EXPECT_EQ(story.verify(match, 1), std::nullopt);
}

TEST(Recordings, StandbysSupplyTheEndWhenNoSpareOrSuccessorDoes) {
  Recorded story;
  Fixture& match = story.play_recorded();
  const Node authority = match.authority();
  story.machines[authority]->loses_cuts = true;
  story.on_report = [&](Node relay, const Report& report) {
    const auto* const cut = std::get_if<recording::Cut>(&report);
    EXPECT_FALSE(cut != nullptr && cut->leading && relay != authority);
  };
  story.finish(match);
  story.lose_with_its_disk(authority, kForGood);
  story.run_for(3s);
  EXPECT_EQ(story.verify(match, authority == 0 ? 1 : 0), std::nullopt);
}

TEST(Recordings, ADownloadOutlivesItsSourceAndALossyBackbone) {
  for (const std::size_t rank : {0, 1}) {
    Recorded story;
    Fixture& match = story.play_recorded();
    story.run_for(20s);
    story.finish(match);
    const Node reader = story.home(match, 4);
    fault::degrade(story, reader, {.jitter = 20ms, .loss_pct = 5, .duplicate_pct = 5}, kForGood);
    EXPECT_EQ(story.verify(match, reader, [&] { fault::crash(story, story.home(match, rank), kForGood); }),
              std::nullopt);
  }
}

TEST(Recordings, AreUnavailableWhileBothCopiesAreAwayAndIncompleteOnceBothAreGone) {
  Recorded story;
  Fixture& match = story.play_recorded();
  story.finish(match);
  story.run_for(40s);
  const Node reader = story.home(match, 2);
  for (const std::size_t rank : {0, 1}) fault::crash(story, story.home(match, rank), kForGood);
  EXPECT_EQ(story.verify(match, reader), Why::kUnavailable);
  story.heal();
  story.run_for(2s);
  EXPECT_EQ(story.verify(match, reader), std::nullopt);
  for (const std::size_t rank : {0, 1}) story.machines[story.home(match, rank)]->recording_store.wipe();
  EXPECT_EQ(story.verify(match, reader), Why::kIncomplete);
}

TEST(Recordings, OutliveEveryDiskIfEachIsReplacedInTurn) {
  Recorded story;
  Fixture& finished = story.play_recorded();
  Fixture& running = story.play_recorded();
  story.run_for(20s);
  story.finish(finished);
  for (Node relay = 0; relay < 5; ++relay) {
    story.lose_with_its_disk(relay, 2s);
    story.run_for(8s);
    for (Node other = 0; other < 5; ++other) EXPECT_FALSE(story.figures(other).mending);
  }
  story.finish(running);
  story.lose_with_its_disk(story.home(finished, 0), kForGood);
  EXPECT_EQ(story.verify(finished, story.home(finished, 1)), std::nullopt);
  EXPECT_EQ(story.verify(running, story.home(finished, 1)), std::nullopt);
}

TEST(Recordings, AreWholeOnTwoSitesTheMomentThatMendingEnds) {
  Recorded story;
  Fixture& match = story.play_recorded();
  story.run_for(10s);
  story.finish(match);
  story.run_for(40s);
  const Node survivor = story.home(match, 1);
  story.lose_with_its_disk(story.home(match, 0), 2s);
  for (const bool mending : {true, false}) {
    for (int looks = 0; story.figures(survivor).mending != mending; ++looks) {
      ASSERT_LT(looks, 1000);
      story.run_for(20ms);
    }
  }
  story.lose_with_its_disk(survivor, kForGood);
  EXPECT_EQ(story.verify(match, story.home(match, 2)), std::nullopt);
}

TEST(Recordings, AreCopiedAgainWhenARunningRelayFindsThatItHasLostThem) {
  Recorded story;
  Fixture& match = story.play_recorded();
  story.run_for(10s);
  story.finish(match);
  story.run_for(40s);
  MemoryRecordings& recording_store = story.machines[story.home(match, 0)]->recording_store;
  recording_store.wipe();
  ++recording_store.usage.losses;
  EXPECT_EQ(story.verify(match, story.home(match, 0)), std::nullopt);
  story.run_for(10s);
  story.lose_with_its_disk(story.home(match, 1), kForGood);
  EXPECT_EQ(story.verify(match, story.home(match, 2)), std::nullopt);
}

TEST(Recordings, AreNotCopiedForARestartThatKeptItsDisk) {
  Recorded story;
  Fixture& match = story.play_recorded();
  story.run_for(10s);
  story.finish(match);
  fault::crash(story, story.home(match, 0), 5s);
  story.run_for(15s);
  for (Node relay = 0; relay < 5; ++relay) EXPECT_EQ(story.figures(relay).pieces_mended, 0U);
}

TEST(Recordings, AreFoundAfterTheirHomesHaveMovedAndThenFollowThem) {
  Layout layout = region();
  layout.sites.resize(9, {{5, 5}});
  Recorded story(layout);
  Fixture& match = story.play_recorded();
  story.finish(match);
  story.run_for(40s);
  // Homes follow the names of sites.
  Mesh moved = *story.mesh;
  const auto is_still_a_home = [&](std::size_t rank) {
    return Homes(moved).includes(slot_of(match.id()), story.machines[story.home(match, rank)]->relay().id);
  };
  while (is_still_a_home(0) || is_still_a_home(1)) {
    for (Site& site : moved.sites) site.name += "x";
  }
  for (const auto& machine : story.machines) machine->reload(std::make_shared<const Mesh>(moved));
  story.run_for(1s);
  EXPECT_EQ(story.verify(match, story.home(match, 3)), std::nullopt);
  story.run_for(6s);
  for (const std::size_t rank : {0, 1}) story.lose_with_its_disk(story.home(match, rank), kForGood);
  EXPECT_EQ(story.verify(match, story.home(match, 3)), std::nullopt);
}

TEST(Recordings, OutliveRelaysThatAreDrainedAndWipedWithNoPause) {
  for (const bool together : {false, true}) {
    Recorded story;
    const Fixture& match = story.play_to_the_end();
    if (together) story.retire({story.home(match, 0), story.home(match, 1)});
    for (std::size_t rank = together ? 2 : 0; rank < 4; ++rank) story.retire({story.home(match, rank)});
    EXPECT_EQ(story.verify(match, story.home(match, 4)), std::nullopt) << together;
  }
}

TEST(Recordings, OutliveADrainRightAfterTheirOtherHolderLeftTheMeshFile) {
  Recorded story;
  const Fixture& match = story.play_to_the_end();
  const Node first = story.home(match, 0);
  story.retire({first});
  auto smaller = std::make_shared<Mesh>(*story.mesh);
  smaller->relays.erase(smaller->relays.begin() + first);
  for (const auto& machine : story.machines) {
    if (machine->is_running()) machine->reload(smaller);
  }
  story.retire({story.home(match, 1)});
  EXPECT_EQ(story.verify(match, story.home(match, 2)), std::nullopt);
}

TEST(Recordings, HoldUpNoDrainThatLeavesACopyBehindOrCouldNotMakeOne) {
  for (const bool own_disk_hangs : {false, true}) {
    Recorded story;
    const Fixture& match = story.play_to_the_end();
    const Instant began = story.timeline.now();
    story.retire({story.home(match, 0)});
    EXPECT_LT(story.timeline.now() - began, 1s);
    EXPECT_EQ(story.figures(story.home(match, 2)).usage.recordings, 0U);
    for (const auto& machine : story.machines) {
      if ((machine->node() == story.home(match, 1)) == own_disk_hangs)
        machine->recording_store.extra_latency = kForGood;
    }
    // It says what it waits for, and is stuck, not finished, when it leaves.
    Machine& leaver = *story.machines[story.home(match, 1)];
    leaver.drain();
    story.run_for(own_disk_hangs ? 9s : control::DrainProof::kPatience);
    ASSERT_TRUE(leaver.is_running());
    EXPECT_THAT(std::get<reply::Status>(story.ask(leaver.node(), request::Status{})).drain_debt,
                testing::HasSubstr("recordings"));
    if (own_disk_hangs) {
      EXPECT_TRUE(story.run_until([&] { return !leaver.is_running(); }, 6s));
    }
    story.retire({leaver.node()});
  }
}

TEST(Recordings, GoToOtherHomesWhileADiskIsFullAndCostNoResultIfAllAre) {
  Recorded story;
  Fixture& match = story.play_recorded();
  for (const auto& machine : story.machines) machine->recording_store.usage.allowed_bytes = 0;
  story.run_for(6s);
  story.expect_smooth_play(*match.players[0]);
  story.finish(match);
  story.run_for(40s);
  EXPECT_EQ(story.verify(match, 0), Why::kEvicted);

  Fixture& refused = story.play_recorded();
  story.finish(refused);
  EXPECT_EQ(story.verify(refused, 0), Why::kIncomplete);
  EXPECT_GT(story.figures(refused.authority()).pieces_short, 0U);

  story.machines[4]->recording_store.usage.allowed_bytes = 1 << 20;
  Fixture& lucky = story.play_recorded();
  story.finish(lucky);
  EXPECT_EQ(story.verify(lucky, 0), std::nullopt);
}

TEST(Recordings, StepRoundStuckDisksAndCostNoResultIfAllAre) {
  Recorded story;
  for (Node relay = 0; relay < 4; ++relay) story.machines[relay]->recording_store.extra_latency = kForGood;
  Fixture& lucky = story.play_recorded();
  story.finish(lucky);
  story.run_for(10s);
  EXPECT_EQ(story.verify(lucky, 0), std::nullopt);

  story.machines[4]->recording_store.extra_latency = kForGood;
  Fixture& match = story.play_recorded();
  story.expect_smooth_play(*match.players[0]);
  story.finish(match);
  EXPECT_EQ(story.verify(match, 0), Why::kUnavailable);
  story.run_for(6min);
  for (Node relay = 0; relay < 5; ++relay) EXPECT_EQ(story.figures(relay).waiting_bytes, 0U);
}

TEST(Recordings, OfAGameThatFailedReplayUpToItsLastGoodTick) {
  Recorded story;
  MatchPlan plan = wired(2);
  plan.record = true;
  plan.fails_at = 100;
  Fixture& match = story.play(plan);
  story.finish(match);
  EXPECT_EQ(match.result()->reason, EndReason::kGameFault);
  EXPECT_EQ(story.verify(match, 0), std::nullopt);
}

/// One fault takes nothing. A storm may take a majority of the seats, and the last piece with them, but it
/// never makes a wrong file. Set SEEDS in the environment for more.
TEST(Recordings, AreWholeAfterOneFaultAndNeverWrongAfterMany) {
  const char* const asked = std::getenv("SEEDS");
  const std::uint64_t seeds = asked != nullptr ? std::stoull(asked) : 40;
  std::uint64_t verified = 0;
  std::uint64_t missing = 0;
  for (std::uint64_t seed = 0; seed < seeds; ++seed) {
    Recorded story(region(), seed);
    Fixture& match = story.play_recorded();
    Storm storm(story);
    const bool lone = seed % 2 == 0;
    story.run_for(story.dice.between({}, 4s));
    if (lone) {
      storm.strike_once();
    } else {
      storm.rage_until(story.timeline.now() + 5s);
    }
    story.run_for(5s);
    story.conclude();
    if (!match.result()) continue;
    // A drain runs its course even after the healing, and an orphaned seat holds up a drain.
    const auto is_back = [](const auto& machine) {
      machine->start();
      return machine->is_working() && !machine->is_draining();
    };
    ASSERT_TRUE(story.run_until([&] { return std::ranges::all_of(story.machines, is_back); }, 6min)) << seed;
    story.run_for(1s);
    const std::optional<Why> why = story.verify(match, 0);
    EXPECT_FALSE(lone && why) << seed;
    ++(why ? missing : verified);
  }
  EXPECT_GT(verified, seeds / 2);
  EXPECT_LE(missing, seeds / 500);
  std::cout << verified << " verified, " << missing << " missing\n";
}

}  // namespace
}  // namespace tw::sim
