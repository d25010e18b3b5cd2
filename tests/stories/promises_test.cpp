#include "tests/stories/story.h"

namespace tw::sim {
namespace {

TEST(Once, AnAuthorityThatWakesFromAPausePublishesNothingStale) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story(region(), seed);
    Fixture& match = story.play(wired(3));
    const Node sleeper = match.authority();
    fault::pause_inside(story, sleeper, 400ms, true);
    story.run_for(1s);
    EXPECT_NE(match.authority(), sleeper);
    story.conclude();
  }
}

TEST(Once, ARestartedClientLearnsWhatBecameOfItsOpenInputs) {
  Story story;
  Fixture& match = story.play(wired(2));
  fault::isolate(story, match.players[0]->node(), 300ms, fault::From::kAll, fault::Way::kInOnly);
  story.run_for(250ms);
  fault::restart(story, *match.players[0], 100ms);
  story.run_for(1s);
  const std::uint32_t heard =
      match.players[0]->experience().verdicts + match.players[1]->experience().verdicts;
  story.conclude();
  // The replay gets past the restart only if the new client was told the fate of every input of the old.
  EXPECT_GE(story.tally.inputs, heard + 15);
}

TEST(Window, AnInputAtItsEdgeKeepsItsTickAndOneBeyondIsRefused) {
  Story story;
  MatchPlan plan = wired(2);
  plan.entrants[0].habits.late_by = 140ms;
  plan.entrants[1].habits.late_by = 160ms;
  Fixture& match = story.play(plan);
  story.expect_smooth_play(*match.players[0]);
  const Player::Experience beyond = story.during(1s, *match.players[1]);
  EXPECT_GE(beyond.verdicts, 59);
  EXPECT_EQ(beyond.on_tick, 0);
  story.conclude();
}

TEST(Window, APlayerWhoIsAlwaysLateCostsHalfAReplayATickAndKeepsItsTicksThroughATakeover) {
  for (const auto& [late_by, steps_max] : {std::pair{130ms, 5.0}, {145ms, 7.0}}) {
    Story story;
    MatchPlan plan = wired(3);
    plan.entrants[0].habits.late_by = late_by;
    Fixture& match = story.play(plan);
    const auto count = [&] {
      std::pair<double, double> ticks_and_steps;
      for (const report::Load& load : story.loads()) {
        for (std::size_t steps = 0; steps < load.counters.ticks_by_steps.size(); ++steps) {
          ticks_and_steps.first += static_cast<double>(load.counters.ticks_by_steps[steps]);
          ticks_and_steps.second += static_cast<double>(load.counters.ticks_by_steps[steps] * steps);
        }
      }
      return ticks_and_steps;
    };
    const auto before = count();
    for (const auto& player : match.players) story.expect_smooth_play(*player);
    const auto after = count();
    EXPECT_LE((after.second - before.second) / (after.first - before.first), steps_max);

    fault::pause(story, match.authority(), 5s);
    story.run_for(2s);
    for (const auto& player : match.players) story.expect_smooth_play(*player);
    story.conclude();
  }
}

TEST(Window, InputsFromDuringAnOutageKeepTheirTicks) {
  Story story;
  Fixture& match = story.play(wired(4));
  fault::crash(story, match.authority(), kForGood);
  const Player::Experience outage = story.during(1s, *match.players[0]);
  EXPECT_GE(outage.verdicts, 58);
  EXPECT_EQ(outage.on_tick, outage.verdicts);
  story.conclude();
}

TEST(Window, InputsThatOnlyAStandbyGotKeepTheirTicksThoughTheAuthorityPlayedPastThem) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story(region(), seed);
    Fixture& match = story.play(wired(3));
    fault::isolate(story, match.authority(), kForGood, fault::From::kPlayers, fault::Way::kInOnly);
    const Player::Experience before = match.players[0]->experience();
    story.run_for(story.dice.between(20ms, 70ms));
    fault::pause(story, match.authority(), 2s);
    story.run_for(1s);
    const Player::Experience& after = match.players[0]->experience();
    EXPECT_GE(after.verdicts - before.verdicts, 58);
    EXPECT_EQ(after.on_tick - before.on_tick, after.verdicts - before.verdicts);
    story.conclude();
  }
}

TEST(OneHistory, AGroupCutApartWaitsAndNeverForks) {
  Story story;
  Fixture& match = story.play(wired(3));
  const std::vector<RelayId> seats = match.roll().newest().seats;
  for (const RelayId seat : seats) fault::isolate(story, node_of(seat), 3s, fault::From::kRelays);
  story.run_for(500ms);
  EXPECT_EQ(story.during(2s, *match.players[0]).frames, 0);
  story.run_for(3s);
  story.expect_smooth_play(*match.players[0]);
  story.conclude();
}

TEST(Order, OneLatePlayerDoesNotHoldUpEverybodysFrames) {
  Story story(far_flung());
  MatchPlan plan = wired(2);
  plan.entrants[1].habits.late_by = 200ms;
  Fixture& match = story.play(plan);
  story.expect_smooth_play(*match.players[0]);
  story.conclude();
}

TEST(Order, NoTickOutsideTheWindowChangesWhenAnAuthorityFailsAfterAJump) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Story story({.sites = {{{0, 0}}, {{145, 0}}, {{145, 10}}}}, seed);
    MatchPlan plan = wired(2);
    plan.pin = "a";
    Fixture& match = story.play(plan);
    const Node authority = match.authority();
    fault::isolate(story, authority, kForGood, fault::From::kRelays, fault::Way::kOutOnly);
    // Only the standbys get the inputs for the ticks that it jumps over.
    fault::isolate(story, authority, kForGood, fault::From::kPlayers, fault::Way::kInOnly);
    // Longer than the window and shorter than this group's lease.
    fault::pause(story, authority, story.dice.between(190ms, 240ms));
    story.run_for(1500ms);
    EXPECT_NE(match.authority(), authority);
    story.conclude();
  }
}

TEST(Order, ASuccessorWhoseClockIsLateGoesBehindNoHeadThatWasPublished) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story(region(), seed);
    // The standbys know the clock only through this delay, and the notice of death does not suffer it.
    fault::degrade(story, 0, {.delay = 60ms}, kForGood);
    story.run_for(3s);
    MatchPlan plan = wired(2);
    plan.pin = "a";
    Fixture& match = story.play(plan);
    ASSERT_EQ(match.authority(), 0);
    story.heal();
    story.machines[0]->crash_aloud(1ms);
    story.run_for(1s);
    story.expect_smooth_play(*match.players[0]);
    story.conclude();
  }
}

TEST(Resumed, WithinAQuarterOfASecondInOneRegion) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story(region(), seed);
    Fixture& match = story.play(wired(3));
    fault::crash(story, match.authority(), kForGood);
    story.run_for(2s);
    EXPECT_LE(match.players[0]->experience().longest_gap, 250ms);
    EXPECT_TRUE(match.roll().newest().whole);
    story.conclude();
  }
}

TEST(Resumed, WithinASecondWithStandbysFarApart) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Story story(far_flung(), seed);
    Fixture& match = story.play(wired(2));
    fault::crash(story, match.authority(), kForGood);
    story.run_for(1500ms);
    EXPECT_EQ(story.tally.takeovers, 1);
    EXPECT_LE(match.players[0]->experience().longest_gap, 1s);
    story.conclude();
  }
}

TEST(Resumed, AfterAnAuthorityWhoseAnswersAllComeTooLate) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Layout layout = region();
    layout.rules.tick_rate = 128;
    Story story(layout, seed);
    Fixture& match = story.play(wired(2));
    fault::degrade(story, match.authority(), {.delay = 9ms, .jitter = 250ms, .loss_pct = 48}, kForGood);
    story.run_for(4s);
    EXPECT_GE(story.during(1s, *match.players[0]).verdicts, 60);
    story.conclude();
  }
}

TEST(Resumed, AfterAnAuthorityWhoseLinkLosesAThirdOfItsDatagrams) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story(region(), seed);
    Fixture& match = story.play(wired(2));
    const Node limping = match.authority();
    fault::degrade(story, limping, {.loss_pct = 31, .loss_burst = seed % 2 == 0 ? 5.0 : 0.0}, kForGood);
    story.run_for(3s);
    story.expect_smooth_play(*match.players[0]);
    story.run_for(15s);
    EXPECT_NE(match.authority(), limping);
    EXPECT_EQ(story.tally.takeovers + story.tally.handoffs, 1);
    story.conclude();
  }
}

TEST(Resumed, ALossyBackboneMovesNoMatch) {
  Layout layout = region();
  layout.backbone = {.jitter = 5ms, .loss_pct = 5, .loss_burst = 3};
  Story story(layout);
  story.play(wired(2));
  story.run_for(60s);
  EXPECT_EQ(story.tally.takeovers + story.tally.handoffs, 0);
  story.conclude();
}

TEST(Resumed, WhenTwoCandidatesStandInStepAndEveryVoteIsNeeded) {
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    Story story(far_flung(), seed);
    Fixture& match = story.play(wired(1));
    fault::crash(story, match.authority(), kForGood);
    fault::cut(story, 1, 2, 4s);
    story.run_for(4s);
    EXPECT_TRUE(story.run_until([&] { return story.tally.takeovers > 0; }, 2s));
    story.conclude();
  }
}

TEST(Resumed, APlayerJoinsThroughAStandbyWhileTheAuthorityIsMuteTowardPlayers) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Layout layout = region();
    layout.rules.tick_rate = 20;
    Story story(layout, seed);
    Fixture& match = story.play(wired(2));
    story.run_for(story.dice.between({}, 50ms));
    match.players[1]->restart();
    story.run_for(10ms);  // Its link is open, and its join is not yet answered.
    fault::isolate(story, match.authority(), kForGood, fault::From::kPlayers, fault::Way::kOutOnly);
    story.run_for(3s);
    story.expect_smooth_play(*match.players[1]);
    story.conclude();
  }
}

TEST(Resumed, ASecondInterfaceToAMuteAuthorityIsSoonGivenUp) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Layout layout = region();
    layout.rules.tick_rate = 20;
    layout.egress_bytes_per_s = 1000;  // Its frames are slowed, and so clients wait long for each.
    Story story(layout, seed);
    MatchPlan plan = wired(2);
    plan.pin = "a";
    plan.entrants[0].habits.interfaces = 2;
    Fixture& match = story.play(plan);
    story.run_for(story.dice.between({}, 150ms));
    fault::isolate(story, match.authority(), kForGood, fault::From::kPlayers, fault::Way::kOutOnly);
    story.run_for(2s);
    EXPECT_LE(match.players[0]->experience().longest_gap, 1s);
    story.conclude();
  }
}

TEST_OVER_SEEDS(Resumed, AMatchGoesBackToItsBestSiteOnlyOnceTheLinkThereIsSound) {
  Story story;
  MatchPlan plan = wired(2);
  plan.pin = "a";
  Fixture& match = story.play(plan);
  fault::degrade(story, 0, {.delay = 8ms, .jitter = 300ms, .loss_pct = 14}, 40s);
  story.run_for(40s);
  EXPECT_LE(story.tally.handoffs, 1);
  MISSES_AT_MOST(8) EXPECT_EQ(story.tally.handoffs, 0);
  EXPECT_NE(match.authority(), 0);
  EXPECT_TRUE(story.run_until([&] { return match.authority() == 0; }, 1min));
  story.conclude();
}

TEST(Resumed, AGroupOfFiveOutlivesTwoSitesAtOnce) {
  Layout layout = region();
  layout.seats = 5;
  Story story(layout);
  Fixture& match = story.play(wired(2));
  fault::crash(story, node_of(match.roll().newest().seats[1]), kForGood);
  fault::crash(story, match.authority(), kForGood);
  story.run_for(1s);
  story.expect_smooth_play(*match.players[0]);
  story.conclude();
}

TEST(Resumed, AHandoffToAnHeirThatHasJustDiedCostsNoMoreThanATakeover) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    Layout layout = region();
    layout.backbone.jitter = 1ms;
    Story story(layout, seed);
    MatchPlan plan = wired(2);
    plan.pin = "a";
    Fixture& match = story.play(plan);
    // A match that goes back to its site has a fourth seat there.
    const bool going_home = seed % 2 == 0;
    fault::drain(story, match.authority(), going_home ? 1s : kForGood);
    if (going_home) story.run_for(1s);
    std::optional<RelayId> heir;
    story.on_report = [&](Node /*relay*/, const Report& report) {
      const auto* const activity = std::get_if<report::Activity>(&report);
      if (heir || activity == nullptr || activity->kind != report::Activity::Kind::kHandingOff) return;
      heir = activity->other;
      fault::isolate(story, node_of(*heir), kForGood);
    };
    ASSERT_TRUE(story.run_until([&] { return heir.has_value(); }, 30s));
    story.run_for(1s);
    EXPECT_LE(match.players[0]->experience().longest_gap, 250ms);
    story.conclude();
  }
}

TEST(Resumed, AMatchIsSavedOnceTheSeatThatItsMajorityNeedsWakes) {
  for (const auto stop : {fault::pause, fault::suspend}) {
    Story story;
    Fixture& match = story.play(wired(3));
    const std::vector<RelayId> seats = match.roll().newest().seats;
    stop(story, node_of(seats[1]), 70s);
    fault::crash(story, node_of(seats[2]), kForGood);
    story.run_for(4s);
    story.conclude();
    EXPECT_TRUE(match.result());
  }
}

TEST(Resumed, AClientFindsItsMatchWhenAllThreeFirstRelaysAreGone) {
  Layout layout = region();
  layout.sites.push_back({{20, 2}});
  Story story(layout);
  Fixture& match = story.play(wired(2));
  fault::restart(story, *match.players[0], 5s);
  for (const RelayId seat : std::vector(match.roll().newest().seats)) {
    fault::crash(story, node_of(seat), kForGood);
    story.run_for(1500ms);
  }
  story.run_for(2s);
  story.expect_smooth_play(*match.players[0]);
  story.conclude();
}

TEST(Resumed, AClientFindsItsMatchWhenOnlyTheSecondRelayOfEachSiteIsLeft) {
  Layout layout = region();
  layout.sites.resize(3);
  for (Layout::Site& site : layout.sites) site.relays = 2;
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Story story(layout, seed);
    Fixture& match = story.play(wired(2));
    fault::restart(story, *match.players[0], 5s);
    for (const RelayId seat : std::vector(match.roll().newest().seats)) {
      fault::crash(story, node_of(seat), kForGood);
      story.run_for(1500ms);
    }
    fault::isolate(story, node_of(match.roll().newest().seats[1]), kForGood, fault::From::kPlayers);
    fault::isolate(story, node_of(match.roll().newest().seats[2]), kForGood, fault::From::kPlayers);
    story.run_for(2s);
    story.expect_smooth_play(*match.players[0]);
  }
}

TEST(Saved, IsNotSaidWhileOnlyOneDiskHasRoom) {
  Story story;
  Fixture& match = story.play(wired(2));
  for (const Node relay : std::array<Node, 4>{1, 2, 3, 4}) fault::fill_disk(story, relay, kForGood);
  match.end();
  story.run_for(5s);
  EXPECT_EQ(story.sites_that_stored(match.id()), 1);
  EXPECT_FALSE(match.result());
  story.conclude();
  EXPECT_TRUE(match.result());
}

TEST(Saved, ByASuccessorIfTheAuthorityDiesAsItFinishes) {
  Story story;
  Fixture& match = story.play(wired(2));
  story.on_report = [&](Node relay, const Report& report) {
    if (!std::holds_alternative<report::Finished>(report) || story.tally.faults > 0) return;
    story.timeline.after({}, [&story, relay] { fault::crash(story, relay, kForGood, fault::Disk::kEmpty); });
  };
  match.end();
  EXPECT_TRUE(story.run_until([&] { return match.result().has_value(); }, 3s));
  EXPECT_EQ(story.tally.takeovers, 1);
  story.conclude();
}

TEST(Saved, OutlivesEveryDiskIfTheyAreLostOneByOne) {
  Story story;
  Fixture& match = story.play(wired(2));
  story.conclude();
  for (const auto& machine : story.machines) {
    fault::crash(story, machine->node(), 100ms, fault::Disk::kEmpty);
    story.run_for(2s);
    EXPECT_TRUE(machine->disk.copies().contains(match.id()));
  }
}

}  // namespace
}  // namespace tw::sim
