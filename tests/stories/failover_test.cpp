// Deaths that are announced, support that adapts, and authorities that should let go.
#include "game/guard.h"
#include "lab/sim/lines.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

MatchPlan pinned(std::size_t players) {
  MatchPlan plan = wired(players);
  plan.pin = "a";
  return plan;
}

TEST(Notice, OfACrashCostsPlayersUnderEightyMillisecondsAndNoInputItsTick) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Story story(region(), seed);
    Fixture& match = story.play(wired(3));
    story.run_for(story.dice.between({}, 17ms));
    story.machines[match.authority()]->crash_aloud(1ms);
    const Player::Experience outage = story.during(1s, *match.players[0]);
    EXPECT_LE(outage.longest_gap, 80ms) << "seed " << seed;
    EXPECT_EQ(outage.on_tick, outage.verdicts);
    EXPECT_EQ(story.tally.takeovers, 1);
    story.conclude();
  }
}

TEST(Notice, ThatNamesADistantHeirCostsPlayersNoWaitForItsNextTick) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    // The players' answers to the heir's route come just after it has begun to serve.
    Story story({.sites = {{{0, 0}}, {{14, 0}}, {{14, 6}}}}, seed);
    Fixture& match = story.play(pinned(3));
    story.run_for(story.dice.between({}, 17ms));
    const Instant crashed = story.timeline.now();
    story.machines[match.authority()]->crash_aloud(1ms);
    story.run_for(200ms);
    for (const auto& player : match.players) {
      Instant resumed = kNever;
      player->diaries().back().read([&](Instant at, const history::Entry& entry) {
        const auto* const frame = std::get_if<history::Provisional>(&entry);
        if (frame != nullptr && frame->epoch == Epoch{2}) resumed = std::min(resumed, at);
      });
      // The notice, the route, the answer and the frame, each one way.
      EXPECT_LE(to_ms(resumed - crashed), 47) << "seed " << seed;
    }
    story.conclude();
  }
}

TEST(Notice, ThatComesAfterItsRelayHasTheMatchAgainDoesNothing) {
  Story story;
  Fixture& match = story.play(pinned(2));
  story.machines[0]->crash_aloud(40s);
  story.run_for(100ms);
  story.machines[0]->start();
  ASSERT_TRUE(story.run_until([&] { return story.tally.handoffs == 1 && match.authority() == 0; }, 38s));
  const Epoch epoch = match.roll().newest().epoch;
  story.run_for(40s);
  EXPECT_EQ(match.roll().newest().epoch, epoch);
  story.expect_smooth_play(*match.players[0]);
  story.conclude();
}

TEST(Notice, ThatNamesADeadHeirCostsNoMoreThanASilence) {
  Layout layout = region();
  layout.seats = 5;
  Story story(layout);
  Fixture& match = story.play(wired(2));
  const std::vector<RelayId> seats = match.roll().newest().seats;
  fault::crash(story, node_of(seats[1]), kForGood);
  story.machines[node_of(seats[0])]->crash_aloud(1ms);
  story.run_for(1s);
  EXPECT_LE(match.players[0]->experience().longest_gap, 200ms);
  story.conclude();
}

TEST(Silence, CostsPlayersLessThanTheWindow) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Story story(region(), seed);
    Fixture& match = story.play(wired(3));
    story.run_for(story.dice.between({}, 17ms));
    fault::crash(story, match.authority(), kForGood);
    story.run_for(1s);
    EXPECT_LE(match.players[0]->experience().longest_gap, 150ms) << "seed " << seed;
    story.conclude();
  }
}

TEST(Silence, CostsNoMoreJustAfterAHandoff) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story(region(), seed);
    Fixture& match = story.play(wired(3));
    fault::drain(story, match.authority(), kForGood);
    ASSERT_TRUE(story.run_until([&] { return story.tally.handoffs == 1; }, 1s));
    story.run_for(700ms);
    fault::crash(story, match.authority(), kForGood);
    story.run_for(1s);
    EXPECT_LE(match.players[0]->experience().longest_gap, 160ms) << "seed " << seed;
  }
}

TEST(Silence, CostsNoMoreInTheFirstSecondOfAMatch) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story(region(), seed);
    Fixture& match = story.host(wired(3));
    story.run_for(700ms);
    fault::crash(story, match.authority(), kForGood);
    story.run_for(1s);
    EXPECT_LE(match.players[0]->experience().longest_gap, 150ms) << "seed " << seed;
  }
}

TEST(Silence, CostsNoMoreAmongThreadsThatHadBeenIdle) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story(region(), seed);
    story.run_for(3s);
    Fixture& match = story.host(wired(3));
    story.run_for(700ms);
    fault::crash(story, match.authority(), kForGood);
    story.run_for(1s);
    EXPECT_LE(match.players[0]->experience().longest_gap, 150ms) << "seed " << seed;
  }
}

TEST(Silence, WithASeatAcrossAnOceanCostsThreeOfItsRoundTripsAndTheMargin) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Story story({.sites = {{{0, 0}}, {{13, 16}}, {{157, 0}}}, .backbone = {.jitter = 1ms}}, seed);
    Fixture& match = story.play(pinned(5));
    story.run_for(story.dice.between({}, 17ms));
    fault::crash(story, 0, kForGood);
    story.run_for(1s);
    for (const auto& player : match.players)
      EXPECT_LE(player->experience().longest_gap, 3 * 157ms + 80ms) << "seed " << seed;
  }
}

TEST(Silence, ThatEndsInTheMidstOfAnElectionCostsNoSecondOne) {
  for (Duration pause = 50ms; pause < 220ms; pause += 2ms) {
    Story story;
    Fixture& match = story.play(wired(2));
    fault::pause(story, match.authority(), pause);
    story.run_for(700ms);
    EXPECT_LE(match.roll().newest().epoch, Epoch{2}) << to_ms(pause);
    EXPECT_LE(match.players[0]->experience().longest_gap, 250ms) << to_ms(pause);
  }
}

TEST(Silence, IsNotEndedByARelayThatRestartsWithoutItsSeats) {
  for (Duration down = 5ms; down < 200ms; down += 15ms) {
    Story story(far_flung());
    Fixture& match = story.play(wired(2));
    fault::crash(story, match.authority(), down);
    story.run_for(2s);
    EXPECT_LE(match.players[0]->experience().longest_gap, 600ms) << to_ms(down);
    story.conclude();
  }
}

TEST(Silence, ThatARestartEndsCostsFiveSeatsOneElection) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    lab::Dice dice(seed);
    Layout layout{.sites = std::vector<Layout::Site>(5), .seats = 5};
    for (Layout::Site& site : layout.sites) site.place = {100 * dice.unit(), 100 * dice.unit()};
    Story story(layout, seed);
    Fixture& match = story.play(wired(1));
    fault::crash(story, match.authority(), 6ms);
    story.run_for(900ms);
    EXPECT_EQ(match.roll().newest().epoch, Epoch{2}) << "seed " << seed;
  }
}

TEST(Support, LengthensOnAMachineThatStallsAndShortensWhenItStops) {
  Story story;
  Fixture& match = story.play(pinned(2));
  for (const Duration stall : {25ms, 70ms, 200ms, 200ms}) {
    fault::pause(story, 0, stall);
    story.run_for(3s);
  }
  EXPECT_EQ(story.tally.takeovers + story.tally.handoffs, 0);
  story.run_for(50s);
  fault::crash(story, 0, kForGood);
  EXPECT_TRUE(story.run_until([&] { return match.authority() != 0; }, 120ms));
  story.conclude();
}

TEST(Support, BeginsToShortenSoonAfterOneLongStall) {
  Story story;
  Fixture& match = story.play(pinned(2));
  for (const auto& machine : story.machines) fault::pause(story, machine->node(), 300ms);
  story.run_for(9s);
  ASSERT_EQ(match.authority(), 0);
  fault::crash(story, 0, kForGood);
  EXPECT_TRUE(story.run_until([&] { return match.authority() != 0; }, 450ms));
  story.conclude();
}

TEST(Support, OutlastsAStallOfEveryMachineAtOnce) {
  for (const Duration stall : {100ms, 300ms, 580ms, 900ms, 1500ms}) {
    for (const Duration authority_later_by : {-35ms, 0ms, 35ms, 45ms}) {
      Story story;
      story.play(pinned(2));
      for (const auto& machine : story.machines)
        fault::pause(story, machine->node(), stall + (machine->node() == 0 ? authority_later_by : 0ms));
      story.run_for(stall + 1s);
      EXPECT_EQ(story.tally.takeovers, 0) << to_ms(stall) << " ms, " << to_ms(authority_later_by);
      story.conclude();
    }
  }
}

TEST(Support, OutlastsAGameThatHangs) {
  for (const double distance_ms : {1.0, 8.0, 16.0}) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
      Story story({.sites = {{{0, 0}}, {{distance_ms, 0}}, {{0, distance_ms}}}}, seed);
      Fixture& match = story.play(pinned(2));
      story.run_for(story.dice.between({}, 17ms));
      story.machines[0]->hang();
      story.run_for(500ms);
      EXPECT_EQ(match.roll().newest().epoch, Epoch{1}) << distance_ms << " ms, seed " << seed;
      EXPECT_LE(match.players[0]->experience().longest_gap, 110ms);
    }
  }
}

TEST(Support, OutlastsAGameThatHangsAndIsTriedAgainAlone) {
  constexpr Duration kSecondTry = 2 * kGameCallTimeMax;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story({.sites = {{{0, 0}}, {{1, 0}}, {{0, 1}}}}, seed);
    Fixture& match = story.play(pinned(2));
    story.run_for(story.dice.between({}, 17ms));
    story.machines[0]->hang(kSecondTry);
    story.run_for(500ms);
    EXPECT_EQ(match.roll().newest().epoch, Epoch{1}) << "seed " << seed;
    EXPECT_LE(match.players[0]->experience().longest_gap, 110ms + kSecondTry);
  }
}

TEST(Support, AtItsLongestLeavesTimeToReplaceADeafAuthority) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story(region(), seed);
    Fixture& match = story.play(pinned(2));
    for (const auto& machine : story.machines) fault::pause(story, machine->node(), 250ms);
    story.run_for(2500ms);
    fault::isolate(story, 0, kForGood, fault::From::kAll, fault::Way::kInOnly);
    story.run_for(1500ms);
    EXPECT_EQ(story.tally.takeovers, 1);
    EXPECT_LE(match.players[0]->experience().longest_gap, 750ms) << "seed " << seed;
  }
}

TEST(Support, IsNotCutShortByAStandbyThatHasLongBeenCutOff) {
  Layout layout = region();
  layout.sites.resize(3);
  Story story(layout);
  story.play(pinned(2));
  fault::cut(story, 0, 1, kForGood);
  story.run_for(1s);
  fault::cut(story, 0, 2, 35ms);
  story.run_for(1s);
  EXPECT_EQ(story.tally.takeovers, 0);
  story.conclude();
}

TEST(Trouble, AnAuthorityThatFallsFarBehindHandsOffBeforeTheControlPlaneWould) {
  std::uint64_t handoffs = 0;
  for (Duration most = 180us; most <= 300us; most += 20us) {
    Story story;
    for (int count = 0; count < 15; ++count) story.host(pinned(6));
    story.play(pinned(6));
    // By degrees, so that its standbys bear with it.
    for (int quarter = 1; quarter <= 4; ++quarter) {
      story.machines[0]->starvation.per_datagram = most * quarter / 4;
      story.run_for(200ms);
    }
    story.run_for(1700ms);
    handoffs += story.tally.handoffs;
  }
  EXPECT_GT(handoffs, 0U);
}

TEST(Trouble, AGroupWithOneTrunkLeftRidesOutABurstOfLoss) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Layout layout = region();
    layout.sites.resize(3);
    Story story(layout, seed);
    Fixture& match = story.play(pinned(2));
    fault::degrade(story, 2, {.loss_pct = 50}, 300ms);
    story.run_for(300ms);
    fault::cut(story, 0, 2, kForGood);
    story.run_for(500ms);
    fault::degrade(story, 1, {.loss_pct = 40}, 300ms);
    fault::isolate(story, match.players[1]->node(), 400ms);
    story.run_for(1s);
    EXPECT_LE(match.players[0]->experience().longest_gap, 500ms) << "seed " << seed;
  }
}

TEST_OVER_SEEDS(Trouble, AnAuthorityWhoseShallowLineDropsEveryWholeViewIsLeft) {
  int left_without_frames = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Layout layout = region();
    layout.rules.ballast_bytes = 2500;
    Story story(layout, seed);
    Fixture& match = story.play(wired(3));
    fault::throttle(story, match.authority(), {700e3, 17ms}, 8s);
    match.players[0]->restart();
    story.run_for(4s);
    if (story.during(1s, *match.players[0]).frames > 0) continue;
    ++left_without_frames;
    story.run_for(4s);
    EXPECT_GT(story.during(1s, *match.players[0]).frames, 0) << "with its line back, on seed " << seed;
  }
  EXPECT_LE(left_without_frames, 1);
  KNOWN_BUG_ON_SOME_SEED("F1733") EXPECT_EQ(left_without_frames, 0);
}

TEST(Trouble, APlayerWhoHearsNothingMovesNoMatch) {
  Story story;
  Fixture& match = story.play(wired(3));
  fault::isolate(story, match.players[0]->node(), kForGood, fault::From::kAll, fault::Way::kInOnly);
  story.run_for(10s);
  EXPECT_EQ(story.tally.handoffs, 0);
}

TEST(Trouble, APlayerJoinsAStarvedAuthority) {
  Story story;
  Fixture& match = story.play(pinned(4));
  fault::starve(story, 0, {.per_datagram = 600us}, 1s);
  story.run_for(1s);
  fault::starve(story, 0, {.per_datagram = 5ms}, kForGood);
  match.players[0]->restart();
  EXPECT_TRUE(story.run_until([&] { return match.authority() != 0; }, 2500ms));
  story.run_for(1s);
  story.expect_smooth_play(*match.players[0]);
  story.conclude();
}

TEST(Trouble, AnAuthorityDeposedForItsBadLinkDoesNotWinAgain) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    Story story(region(), seed);
    Fixture& match = story.play(wired(2));
    const Node limping = match.authority();
    fault::degrade(story, limping, {.delay = 150ms, .jitter = 150ms, .loss_pct = 40}, kForGood);
    story.run_for(4s);
    const std::map<Epoch, Node>& authorities = match.roll().authorities();
    EXPECT_EQ(std::ranges::count(authorities, limping, [](const auto& reign) { return reign.second; }), 1);
    story.expect_smooth_play(*match.players[0]);
    story.conclude();
  }
}

}  // namespace
}  // namespace tw::sim
