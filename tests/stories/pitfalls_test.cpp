// What has hurt the users of similar systems.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

TEST(Pitfall, ATicketShownToRestartedRelaysNeverRepeatsAKeyAndNonce) {
  Story story;
  Fixture& match = story.play(wired(2));
  for (const auto& machine : story.machines) {
    fault::crash(story, machine->node(), 50ms);
    fault::restart(story, *match.players[0], 100ms);
    story.run_for(2s);
  }
  // The wiretap fails the story at the first repeat.
  story.expect_smooth_play(*match.players[0]);
  story.conclude();
}

/// Sees all that one player sends, and gets a copy to the relay first.
struct Eavesdropper : Host {
  Eavesdropper(Story& story, Node victim) : node(story.network.attach(*this, story.links_from({}, {}))) {
    story.network.on_send = [this, &story, victim, tap = story.network.on_send](const Datagram& datagram) {
      if (node_of(datagram.from) == node || node_of(datagram.to) == node) return;
      tap(datagram);
      if (node_of(datagram.from) != victim) return;
      sent_bytes += datagram.bytes.size();
      story.network.send({address_of(node, 0, 1), datagram.to, datagram.bytes});
    };
  }
  void arrive(Datagram datagram) override { received_bytes += datagram.bytes.size(); }

  Node node;
  std::size_t sent_bytes = 0;
  std::size_t received_bytes = 0;
};

TEST(Pitfall, RacingAPlayersDatagramsToTheRelayWinsNothing) {
  Story story;
  Fixture& match = story.host(wired(2));
  const Eavesdropper racer(story, match.players[0]->node());
  story.run_for(3s);
  story.expect_smooth_play(*match.players[0]);
  EXPECT_GT(racer.received_bytes, 0);
  EXPECT_LE(racer.received_bytes, racer.sent_bytes);
  story.conclude();
}

TEST(Pitfall, PlayGoesOnFromANewAddress) {
  Story story;
  Fixture& match = story.play(wired(2));
  fault::rebind(story, *match.players[0]);
  const Player::Experience after = story.during(1s, *match.players[0]);
  EXPECT_EQ(after.on_tick, after.verdicts);
  EXPECT_LE(after.longest_gap, 100ms);
  EXPECT_GE(after.frames, 55);
  story.conclude();
  EXPECT_EQ(match.result().value().players[0].figures.joins, 1);
}

TEST(Pitfall, OnAPerfectNetworkNoInputIsLate) {
  Story story({.sites = {3, Layout::Site{}}});
  Fixture& match = story.play({.entrants = {2, Entrant{}}});
  const Player::Experience perfect = story.during(3s, *match.players[0]);
  EXPECT_GE(perfect.on_tick, 179);
  EXPECT_EQ(perfect.rewound, 0);
  story.conclude();
}

TEST(Pitfall, ClockSteeringSettlesAfterAStallAFailoverAndAChangeOfRoute) {
  Story story;
  Fixture& match = story.play(wired(2));
  Player& player = *match.players[0];
  const auto expect_settled = [&] {
    story.run_for(4s);
    const Player::Experience settled = story.during(2s, player);
    EXPECT_GE(settled.on_tick, 119);
    EXPECT_LE(settled.rewound, settled.on_tick / 4);
  };
  fault::freeze(story, player, 700ms);
  expect_settled();
  fault::crash(story, match.authority(), kForGood);
  expect_settled();
  fault::degrade(story, player.node(), {.delay = 40ms}, kForGood);
  expect_settled();
  story.conclude();
}

TEST(Pitfall, AnEndThatARewindUndoesIsNeverAnnounced) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story(region(), seed);
    MatchPlan plan = wired(2);
    plan.entrants[1].habits.late_by = 100ms;
    plan.may_end_at = 100;
    Fixture& match = story.play(plan);
    story.run_for(2s);
    // The checker holds the outcome and each game event to the replay of the confirmed inputs.
    story.conclude();
    EXPECT_EQ(match.result().value().reason, EndReason::kFinished);
    EXPECT_THAT(match.result().value().outcome, testing::Not(testing::HasSubstr("\"ended_at\":0")));
  }
}

TEST(Pitfall, NoClientCausesMoreThanAWindowOfStepsInATick) {
  Story story;
  MatchPlan plan = wired(3);
  plan.entrants[0].habits = {.late_by = 145ms, .stray_share = 0.1};
  plan.entrants[1].habits = {.late_by = 900ms, .move_share = 0.5, .stray_share = 0.3};
  story.play(plan);
  std::size_t most_steps = 0;
  for (const report::Load& load : story.loads()) {
    for (std::size_t steps = 0; steps < load.counters.ticks_by_steps.size(); ++steps) {
      if (load.counters.ticks_by_steps[steps] > 0) most_steps = std::max(most_steps, steps);
    }
  }
  // The new head, and again each tick that the last one left inside the window.
  EXPECT_EQ(most_steps, 1 + window_ticks(60) + 1);
  story.conclude();
}

TEST(Pitfall, AClientResynchronisesAfterAMinuteInADebugger) {
  Story story;
  Fixture& match = story.play(wired(2));
  fault::freeze(story, *match.players[0], 1min);
  story.run_for(30s);
  story.expect_smooth_play(*match.players[1]);
  story.run_for(31s);
  story.expect_smooth_play(*match.players[0]);
  story.conclude();
}

TEST(Pitfall, TheGameCanTellAMissingInputFromAnEmptyOne) {
  Story story;
  MatchPlan plan = wired(1);
  plan.entrants[0].habits = {.idle_share = 0.5, .input_bytes_max = 0};
  Fixture& match = story.play(plan);
  story.conclude();
  // Both go into the witness's chain, differently, and the checker's replay agreed with it.
  EXPECT_THAT(story.tally.inputs, testing::AllOf(testing::Gt(30), testing::Lt(90)));
  EXPECT_GE(story.tally.inputs, match.result().value().players[0].figures.inputs);
}

TEST(Pitfall, MassLeavingAndRejoiningDisturbNobodyElse) {
  Story story;
  for (int count = 0; count < 40; ++count) story.host(wired(6));
  Fixture& bystanders = story.play(wired(2));
  for (const auto& match : story.fixtures) {
    if (match.get() == &bystanders) continue;
    for (const auto& player : match->players) fault::restart(story, *player, 200ms);
  }
  story.expect_smooth_play(*bystanders.players[0]);
  story.expect_smooth_play(*story.fixtures[0]->players[0]);
  story.conclude();
}

TEST(Pitfall, ABrokenGameEndsOneMatch) {
  Story story;
  MatchPlan plan = wired(2);
  plan.fails_at = 150;
  Fixture& broken = story.host(plan);
  Fixture& sound = story.play(wired(2));
  story.expect_smooth_play(*sound.players[0]);
  story.conclude();
  EXPECT_EQ(broken.result().value().reason, EndReason::kGameFault);
  EXPECT_EQ(sound.result().value().reason, EndReason::kEndedByBackend);
}

TEST(Pitfall, AMatchThatNobodyJoinsExpiresAndLeavesNoSeatBehind) {
  Story story;
  MatchPlan plan = wired(1);
  plan.entrants[0].joins_after = 1h;
  Fixture& match = story.play(plan);
  story.run_for(65s);
  EXPECT_EQ(match.result().value().reason, EndReason::kExpired);
  for (const report::Load& load : story.loads()) EXPECT_EQ(load.leading + load.standing_by, 0);
}

TEST(Pitfall, AMoveDoesNotShortenALatePlayersFiveSeconds) {
  Story story;
  MatchPlan plan = wired(1);
  plan.entrants[0].habits.late_by = 130ms;
  Fixture& match = story.play(plan);
  fault::isolate(story, match.players[0]->node(), kForGood);
  story.timeline.after(1s, [&] { fault::drain(story, match.authority(), kForGood); });
  const auto is_present = [&] {
    bool present = false;
    story.machines[match.authority()]->ask(request::LookUp{match.id()}, [&](const Reply& reply) {
      present = std::get<reply::Live>(reply).details.players.at(0).present;
    });
    story.run_for(60ms);
    return present;
  };
  story.run_for(4950ms);
  EXPECT_TRUE(is_present());
  story.run_for(1500ms);
  EXPECT_FALSE(is_present());
}

TEST(Pitfall, AnEmptyMatchEndsAfterAMinuteHoweverOftenItMoves) {
  for (const bool joined : {false, true}) {
    Story story;
    MatchPlan plan = wired(1);
    if (!joined) plan.entrants[0].joins_after = 1h;
    Fixture& match = story.play(plan);
    if (joined) match.players[0]->leave();
    story.run_for(20s);
    fault::crash(story, match.authority(), 1s);
    story.run_for(20s);
    fault::drain(story, match.authority(), 3s);
    story.run_for(17s);
    EXPECT_FALSE(match.roll().newest().ending);
    story.run_for(5s);
    ASSERT_TRUE(match.result());
    EXPECT_EQ(match.result().value().reason, joined ? EndReason::kAbandoned : EndReason::kExpired);
  }
}

TEST(Pitfall, APlayerWhoVanishesIsTimedOutThoughTheMatchMoves) {
  Story story;
  Fixture& match = story.play(wired(1));
  match.players[0]->stop();
  for (int moves = 0; moves < 3; ++moves) {
    story.run_for(3s);
    fault::crash(story, match.authority(), 1s);
  }
  story.run_for(58s);
  EXPECT_TRUE(match.result());
}

TEST(Pitfall, SeatsWithoutAMajorityExpireAndPlayersAreTold) {
  Story story({.sites = {3, Layout::Site{}}});
  Fixture& match = story.play(wired(1));
  const std::vector<RelayId> seats = match.roll().newest().seats;
  fault::crash(story, node_of(seats[0]), 1s);
  fault::crash(story, node_of(seats[1]), 1s);
  story.run_for(6min);
  EXPECT_TRUE(match.players[0]->experience().closed);
  for (const report::Load& load : story.loads()) EXPECT_EQ(load.leading + load.standing_by, 0);
}

TEST(Pitfall, NoLastingOneWayFaultOfOneRelayStopsPlay) {
  for (const fault::Way way : {fault::Way::kOutOnly, fault::Way::kInOnly}) {
    for (const fault::From from : {fault::From::kAll, fault::From::kRelays, fault::From::kPlayers}) {
      for (const std::size_t seat : {0, 1}) {
        Story story;
        Fixture& match = story.play(wired(2));
        fault::isolate(story, node_of(match.roll().newest().seats[seat]), kForGood, from, way);
        story.run_for(3s);
        story.expect_smooth_play(*match.players[0]);
        story.conclude();
      }
    }
  }
}

}  // namespace
}  // namespace tw::sim
