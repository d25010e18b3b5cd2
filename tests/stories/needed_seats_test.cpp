// A seat that has heard nothing for long, and whose vote its match will yet need.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

/// A standby drains `drain_after` the other has been cut off.
void expect_a_sleeper_to_hold_up_its_drain(Duration drain_after, Duration restart_after) {
  Layout layout = prop_region({.tick_rate = 20}, 3);
  layout.sites[1].relays = 2;
  Stage stage(layout);
  request::Create lobby = stage.lobby(1);
  lobby.pin = "a";
  const MatchId match = stage.open(lobby);
  constexpr Node kSleeper = 3;
  const Node replaced = std::min(stage.seat(match, 1), stage.seat(match, 2));
  const Node newcomer = replaced == 1 ? 2 : 1;

  fault::isolate(stage, kSleeper, 8s);
  stage.run_for(drain_after);
  fault::drain(stage, replaced, restart_after);
  stage.run_for(6s);
  ASSERT_THAT(stage.roll(match).newest().seats, testing::Contains(stage.mesh->relays[newcomer].id));
  fault::isolate(stage, newcomer, 40s);
  fault::crash(stage, 0, 200ms);
  stage.run_for(2s);
  stage.machines[kSleeper]->drain();
  stage.run_for(36s);
  EXPECT_TRUE(stage.machines[kSleeper]->is_running());
  stage.run_for(5s);
  EXPECT_TRUE(stage.saves(0, match));
  EXPECT_TRUE(stage.run_until([&] { return !stage.machines[kSleeper]->is_running(); }, 30s));
}

TEST(ANeededSeat, HoldsUpADrainThoughAllTheSeatsThatItKnowsHaveRestarted) {
  expect_a_sleeper_to_hold_up_its_drain(1s, 1s);
}

TEST(ANeededSeat, HoldsUpADrainThoughItsFellowLeftJustAsItWasCutOff) {
  expect_a_sleeper_to_hold_up_its_drain(0s, 6s);
}

/// One seat falls silent and is replaced. The authority then drains, and its successor dies.
void expect_a_dropped_seat_to_get_a_leavers_place(const auto& silence) {
  for (const bool after_a_takeover : {false, true}) {
    SCOPED_TRACE(after_a_takeover);
    Stage stage(prop_region({.tick_rate = 20}, 4));
    const MatchId match = stage.open(stage.lobby(1));
    const Node sleeper = stage.seat(match, 2);
    silence(stage, sleeper, 14s);
    stage.run_for(3s);
    if (after_a_takeover) fault::crash(stage, stage.seat(match, 0), 200ms);
    stage.run_for(4s);
    const Node leaver = stage.seat(match, 0);
    fault::drain(stage, leaver, kForGood);
    stage.run_for(6s);
    ASSERT_FALSE(stage.machines[leaver]->is_running());
    fault::crash(stage, stage.seat(match, 0), kForGood);
    stage.run_for(5s);
    EXPECT_TRUE(stage.saves(sleeper, match));
  }
}

TEST(ANeededSeat, ThatWasDroppedUnheardGetsALeaversPlaceFromALaterAuthority) {
  expect_a_dropped_seat_to_get_a_leavers_place(
      [](World& world, Node relay, Duration span) { fault::isolate(world, relay, span); });
}

TEST(ANeededSeat, ThatWasDroppedUnheardGetsThatPlaceThoughItCouldStillHear) {
  expect_a_dropped_seat_to_get_a_leavers_place([](World& world, Node relay, Duration span) {
    fault::isolate(world, relay, span, fault::From::kAll, fault::Way::kOutOnly);
  });
}

TEST(ANeededSeat, ThatWasDroppedUnheardGetsThatPlaceThoughItsClockStoodStill) {
  expect_a_dropped_seat_to_get_a_leavers_place(fault::suspend);
}

TEST(ANeededSeat, ThatWasDroppedUnheardGetsThatPlaceThoughItsClockStoodStillAsItWasNamedHeir) {
  Stage stage(prop_region({.tick_rate = 20}, 4));
  const MatchId match = stage.open(stage.lobby(1));
  const Node sleeper = stage.seat(match, 1);
  fault::suspend(stage, sleeper, 14s);
  fault::drain(stage, stage.seat(match, 0), kForGood);
  stage.run_for(7s);
  fault::drain(stage, stage.seat(match, 0), kForGood);
  stage.run_for(6s);
  fault::crash(stage, stage.seat(match, 0), kForGood);
  stage.run_for(5s);
  EXPECT_TRUE(stage.saves(sleeper, match));
}

TEST(ANeededSeat, HoldsUpADrainThoughItsFellowIsNotInItsMeshFileYet) {
  Layout layout = prop_region({.tick_rate = 20}, 3);
  layout.sites[1].relays = 2;
  Stage stage(layout);
  request::Create lobby = stage.lobby(1);
  lobby.pin = "a";
  const MatchId match = stage.open(lobby);
  Machine& laggard = *stage.machines[3];
  const Node replaced = std::min(stage.seat(match, 1), stage.seat(match, 2));
  const Node newcomer = replaced == 1 ? 2 : 1;
  const auto old_file = std::make_shared<Mesh>(*stage.mesh);
  old_file->relays.erase(old_file->relays.begin() + newcomer);
  laggard.reload(old_file);

  fault::drain(stage, replaced, 1s);
  stage.run_for(6s);
  ASSERT_THAT(stage.roll(match).newest().seats, testing::Contains(stage.mesh->relays[newcomer].id));
  fault::crash(stage, 0, 200ms);
  stage.run_for(2s);
  laggard.drain();
  stage.run_for(36s);
  EXPECT_TRUE(laggard.is_running());
  laggard.reload(stage.mesh);
  stage.run_for(5s);
  EXPECT_TRUE(stage.saves(0, match));
  EXPECT_TRUE(stage.run_until([&] { return !laggard.is_running(); }, 30s));
}

TEST(ANeededSeat, HoldsUpADrainThoughTheCrashThatMadeItNeededCameWhileItWasCutOff) {
  Story story({.sites = {{{0, 0}}, {{8, 0}}, {{0, 10}}}});
  const Fixture& match = story.play(wired(2));
  const Node cut_off = node_of(match.roll().newest().seats[1]);
  const Node other = node_of(match.roll().newest().seats[2]);
  fault::isolate(story, cut_off, 12s);
  story.run_for(2s);
  fault::crash(story, other, kForGood);
  fault::drain(story, cut_off, kForGood);
  story.run_for(14s);
  EXPECT_TRUE(story.machines[cut_off]->is_running());
}

TEST(ANeededSeat, OutlastsSixMinutesInWhichOnlyTheShardsPortsAreCut) {
  Stage stage(prop_region({.tick_rate = 20}, 3));
  const MatchId match = stage.open(stage.lobby(1));
  stage.guests[0].runs = false;
  const Instant healed = stage.timeline.now() + 6min;
  std::map<std::pair<Node, Node>, bool> is_cut;
  const auto tap = stage.network.on_send;
  stage.network.on_send = [&](const Datagram& datagram) {
    tap(datagram);
    const Node from = node_of(datagram.from);
    const Node to = node_of(datagram.to);
    if (std::max(from, to) >= stage.machines.size()) return;
    const bool drops = datagram.to != stage.mesh->relays[to].trunk_address && stage.timeline.now() < healed;
    if (std::exchange(is_cut[{from, to}], drops) != drops) stage.network.cut(from, to, drops);
  };
  stage.run_for(6min + 5s);
  EXPECT_GT(stage.roll(match).newest().epoch, Epoch{1});
  EXPECT_TRUE(stage.saves(0, match));
  stage.network.on_send = tap;
}

TEST(ANeededSeat, ThatNoSiteCanReplaceOutlastsItsRelaysRestart) {
  Layout layout = prop_region({}, 3);
  layout.sites[1].relays = 2;
  Stage stage(layout);
  const MatchId match = stage.open(stage.lobby(1));
  const Node authority = stage.seat(match, 0);
  Machine& leaver = *stage.machines[3];
  leaver.drain();
  stage.run_until([&] { return !leaver.is_running(); }, 30s);
  fault::crash(stage, authority, kForGood);
  if (!leaver.is_running()) leaver.start();
  EXPECT_LT(stage.longest_wait_ms(8s), 5000);
}

// After a stall, support lasts so long that a seat which has just died still seems to keep up.
TEST(ANeededSeat, IsNotLetGoOnTheStrengthOfOneThatHasFallenSilent) {
  Stage stage(prop_region({}, 3));
  const MatchId match = stage.open(stage.lobby(1));
  for (Node relay = 0; relay < 3; ++relay) fault::pause(stage, relay, 150ms);
  stage.run_for(1s);
  const Node victim = stage.seat(match, 1);
  Machine& leaver = *stage.machines[stage.seat(match, 2)];
  leaver.drain();
  stage.run_for(1100ms);
  fault::crash(stage, victim, kForGood);
  stage.run_for(3s);
  EXPECT_TRUE(leaver.is_running());
  EXPECT_LT(stage.longest_wait_ms(1s), 100);
}

TEST(ANeededSeat, IsLetGoThoughTheOtherTwoHaveBecomeFarApartForGood) {
  Stage stage(prop_region({.tick_rate = 20}, 3));
  const MatchId match = stage.open(stage.lobby(1));
  const Node first = stage.seat(match, 0);
  const Node second = stage.seat(match, 1);
  Machine& leaver = *stage.machines[stage.seat(match, 2)];
  stage.network.degrade(first, second, {.delay = 140ms}, true);
  stage.network.degrade(second, first, {.delay = 140ms}, true);
  stage.run_for(2s);
  leaver.drain();
  stage.run_for(10s);
  EXPECT_TRUE(leaver.is_running());
  EXPECT_TRUE(stage.run_until([&] { return !leaver.is_running(); }, 40s));
  EXPECT_LT(stage.longest_wait_ms(2s), 1000);
}

/// After a stall, support is so long that the seat seems caught up, and its relay's new process is heard.
TEST(ANeededSeat, F650IsNotLetGoOnTheStrengthOfOneWhoseRelayHasRestarted) {
  for (Duration after = 1050ms; after <= 1150ms; after += 50ms) {
    Stage stage(prop_region({}, 3));
    const MatchId match = stage.open(stage.lobby(1));
    const Node crasher = stage.seat(match, 2);
    stage.machines[stage.seat(match, 1)]->drain();
    fault::pause(stage, crasher, 250ms);
    stage.run_for(after);
    fault::crash(stage, crasher, 50ms);
    EXPECT_LT(stage.longest_wait_ms(4s), 1000) << to_ms(after);
  }
}

/// A match is about to move to site "d", which has come back, and a stall has lengthened support.
struct MovingMatch : Stage {
  static constexpr Node kBest = 3;

  MovingMatch() : Stage(prop_region({}, 4)) {
    fault::crash(*this, kBest, 4s);
    run_for(1s);
    request::Create request = lobby(1);
    request.players[0].rtt_ms = {{"a", 40}, {"b", 45}, {"c", 50}, {"d", 5}};
    match = open(request, {.place = {14, 8}});
    EXPECT_TRUE(run_until([&] { return machines[kBest]->is_running(); }, 2s));
    run_for(100ms);
    for (Node relay = 0; relay <= kBest; ++relay) fault::pause(*this, relay, 120ms);
    began = timeline.now();
  }

  bool has_a_seat(Node relay) { return (roll(match).nodes() & 1U << relay) != 0; }

  MatchId match;
  Instant began;
};

TEST(ANeededSeat, F1315IsNotGivenUpInAMoveForOneThatHasJustDied) {
  MovingMatch undisturbed;
  ASSERT_TRUE(undisturbed.run_until([&] { return undisturbed.has_a_seat(MovingMatch::kBest); }, 20s));
  const Duration until_the_move = undisturbed.timeline.now() - undisturbed.began;
  for (const Duration before : {90ms, 120ms, 150ms}) {
    for (const std::size_t rank : {1, 2}) {
      MovingMatch stage;
      stage.run_for(until_the_move - before);
      fault::crash(stage, stage.seat(stage.match, rank), kForGood);
      ASSERT_TRUE(stage.run_until([&] { return stage.has_a_seat(MovingMatch::kBest); }, 20s));
      stage.run_for(100ms);
      fault::crash(stage, MovingMatch::kBest, kForGood);
      stage.run_for(2s);
      EXPECT_LT(stage.longest_wait_ms(1s), 500) << to_ms(before) << " ms, rank " << rank;
    }
  }
}

}  // namespace
}  // namespace tw::sim
