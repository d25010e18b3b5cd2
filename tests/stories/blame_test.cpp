// A result says whose fault it was that a player lagged.
#include "lab/sim/lines.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

/// Its line loses a share of what comes down, and nothing that goes up.
class HardOfHearing : public Guest {
 public:
  HardOfHearing(World& world, const Ticket& ticket) : Guest(world, ticket), dice_(world.dice) {}

  void arrive(Datagram datagram) override {
    if (!dice_.chance(loss)) Guest::arrive(std::move(datagram));
  }

  double loss = 0;

 private:
  lab::Dice& dice_;
};

MatchResult saved_result(Stage& stage, const MatchId& match) {
  const Node via = stage.seat(match, 0);
  EXPECT_TRUE(stage.saves(via, match));
  return std::get<reply::Saved>(stage.ask(via, request::ReadResult{match})).result;
}

report::Details::Live live_details(Stage& stage, const MatchId& match) {
  return std::get<reply::Live>(stage.ask(0, request::LookUp{match})).details;
}

TEST(Blame, LossTowardAPlayerCountsForAsLongAsItLasted) {
  Stage stage;
  const reply::Created created = stage.create(stage.lobby(2));
  HardOfHearing lossy(stage, created.tickets[0]);
  const Guest sound(stage, created.tickets[1]);
  stage.run_for(15s);
  lossy.loss = 0.3;
  stage.run_for(15s);

  const MatchResult result = saved_result(stage, created.match);
  EXPECT_NEAR(result.players[0].figures.downlink_loss_permille, 150, 25);
  EXPECT_EQ(result.players[0].figures.loss_permille, 0U);
  EXPECT_EQ(result.players[1].figures.downlink_loss_permille, 0U);
  EXPECT_TRUE(result.reigns.known);
  EXPECT_EQ(result.reigns.failovers, 0U);
}

TEST(Blame, LightLossTowardAPlayerReadsTrueThroughAFailover) {
  Stage stage;
  const reply::Created created = stage.create(stage.lobby(1));
  HardOfHearing lossy(stage, created.tickets[0]);
  lossy.loss = 0.03;
  stage.run_for(30s);
  fault::crash(stage, stage.seat(created.match, 0), 5s);
  stage.run_for(30s);
  EXPECT_NEAR(saved_result(stage, created.match).players[0].figures.downlink_loss_permille, 30, 9);
}

TEST(Blame, F1817TheRoundTripIsTheMeanHoweverMuchDatagramsOvertakeEachOther) {
  for (const Duration jitter : {12ms, 35ms, 80ms, 150ms}) {
    Stage stage;
    const reply::Created created = stage.create(stage.lobby(2));
    const Guest steady(stage, created.tickets[0], {.access = {.delay = 6ms + jitter / 2}});
    const Guest jittery(stage, created.tickets[1], {.access = {.delay = 6ms, .jitter = jitter}});
    stage.run_for(60s);

    const MatchResult result = saved_result(stage, created.match);
    const double mean_ms = result.players[0].figures.rtt_ms;
    EXPECT_NEAR(result.players[1].figures.rtt_ms, mean_ms, mean_ms / 10) << to_ms(jitter);
    EXPECT_LE(result.players[1].figures.loss_permille, 5U) << to_ms(jitter);
    EXPECT_LE(result.players[1].figures.downlink_loss_permille, 10U) << to_ms(jitter);
  }
}

/// Of two matches' players, when their relay's line is cut to 1 Mbit/s for 8 s.
Lag lag_behind_a_narrow_line(std::size_t sites, std::uint64_t seed) {
  Stage stage(prop_region({.view_bytes = 512}, sites), seed);
  const request::Create lobby = stage.lobby(10, {.churn_bytes = 100});
  const std::array matches{stage.open(lobby), stage.open(lobby)};
  fault::throttle(stage, stage.seat(matches[0], 0), {1e6, 100ms}, 8s);
  stage.run_for(12s);
  Lag sum;
  for (const MatchId& match : matches) {
    for (const report::Details::Player& player : live_details(stage, match).players)
      sum += player.figures.lag;
  }
  return sum;
}

TEST(Blame, F1815ARelaysNarrowLineIsNoPlayersOwn) {
  // A lone relay has no trunks by which to find its link full, so only the other players show it.
  for (const std::size_t sites : {5, 1}) {
    Lag sum;
    for (std::uint64_t seed = 1; seed <= 4; ++seed) sum += lag_behind_a_narrow_line(sites, seed);
    EXPECT_GT(sum.waited_ms, 5000U) << sites;
    EXPECT_LT(sum.own_waited_ms, sum.waited_ms / 25) << sites;
  }
}

TEST(Blame, BadLinesOfAFewPlayersStayTheirOwn) {
  Stage stage;
  const reply::Created created = stage.create(stage.lobby(10));
  const lab::Link wifi{.delay = 6ms, .jitter = 12ms, .loss_pct = 0.5, .stall_every = 45s, .stall = 110ms};
  const lab::Link mobile{.delay = 18ms, .jitter = 35ms, .loss_pct = 1.5, .stall_every = 12s, .stall = 220ms};
  for (const Ticket& ticket : created.tickets)
    stage.guests.emplace_back(stage, ticket,
                              Visitor::Line{.access = stage.guests.size() < 3 ? mobile : wifi});
  stage.run_for(60s);

  Lag sum;
  for (const auto& player : live_details(stage, created.match).players) sum += player.figures.lag;
  EXPECT_GT(sum.waited_ms, 2000U);
  EXPECT_GT(sum.own_waited_ms, sum.waited_ms * 9 / 10);
}

TEST(Blame, AHealthyPlayerHasNoWaitAndCostsAResultNoByte) {
  Stage stage;
  const reply::Created created = stage.create(stage.lobby(3));
  const Guest near(stage, created.tickets[0]);
  const Guest far(stage, created.tickets[1], {.access = {.delay = 70ms}});
  const Guest frugal(stage, created.tickets[2]);
  tw_client_set_frame_rate(frugal.client(), 9);
  stage.run_for(10s);

  const MatchResult result = saved_result(stage, created.match);
  EXPECT_EQ(result.reigns.thinned_ticks, 0U);
  for (const MatchResult::Player& player : result.players) {
    EXPECT_EQ(player.figures.lag, Lag{})
        << player.figures.lag.skipped_frames << " " << player.figures.lag.waits;
    EXPECT_EQ(std::ranges::count(encode(player.figures), 0xff), 0);
  }
}

TEST(Blame, AnOutageOfOneLineIsThatPlayersAndOutlivesItsAuthority) {
  Stage stage;
  const MatchId match = stage.open(stage.lobby(3));
  const std::uint32_t began = stage.guests[0].head;
  fault::isolate(stage, stage.guests[0].node(), 700ms);
  stage.run_for(1100ms);
  const std::uint32_t crashed = stage.guests[1].head;
  const Node first = stage.seat(match, 0);
  fault::crash_aloud(stage, first, 30s);
  stage.run_for(3s);

  const MatchResult result = saved_result(stage, match);
  const Lag& lag = result.players[0].figures.lag;
  EXPECT_THAT(lag.longest_wait.ms, testing::AllOf(testing::Ge(700U), testing::Lt(1000U)));
  EXPECT_NEAR(lag.longest_wait.since.value, began, 3);
  EXPECT_EQ(lag.longest_wait.cause, Wait::Cause::kOwnPath);
  EXPECT_EQ(lag.own_waited_ms, lag.longest_wait.ms);
  EXPECT_GT(lag.skipped_frames, 0U);
  EXPECT_EQ(result.players[1].figures.lag.own_waited_ms, 0U);
  EXPECT_THAT(result.players[1].figures.unmeasured_ticks, testing::AllOf(testing::Gt(0U), testing::Le(135U)));
  const AuthorityChange& change = result.reigns.changes.at(0);
  EXPECT_EQ(change.cause, AuthorityChange::Cause::kCrash);
  EXPECT_EQ(node_of(change.from), first);
  EXPECT_NEAR(change.head.value, crashed, 3);
}

TEST(Blame, AWaitThatNeverEndsCounts) {
  Stage stage;
  const reply::Created created = stage.create(stage.lobby(3));
  HardOfHearing deaf(stage, created.tickets[0]);
  const Guest one(stage, created.tickets[1]);
  const Guest other(stage, created.tickets[2]);
  stage.run_for(3s);
  deaf.loss = 1;
  stage.run_for(4500ms);

  const Lag lag = saved_result(stage, created.match).players[0].figures.lag;
  EXPECT_EQ(lag.waits, 1U);
  // It counts until the player was last heard, and one that hears nothing sends seldom.
  EXPECT_THAT(lag.longest_wait.ms, testing::AllOf(testing::Gt(4000U), testing::Le(4550U)));
  EXPECT_EQ(lag.own_waited_ms, lag.longest_wait.ms);
}

TEST(Blame, TheWaitOfAFailoverIsTheMeshsAndAsLongAsPlayersFeltIt) {
  Stage stage;
  const MatchId match = stage.open(stage.lobby(2), {.access = {.delay = 50ms}});
  Duration felt{};
  stage.guests[0].on_event = [&, last = stage.timeline.now()](const tw_event& event) mutable {
    if (event.kind == TW_EVENT_FRAME)
      felt = std::max(felt, stage.timeline.now() - std::exchange(last, stage.timeline.now()));
  };
  fault::crash(stage, stage.seat(match, 0), 30s);
  stage.run_for(3s);

  const MatchResult result = saved_result(stage, match);
  EXPECT_EQ(result.reigns.changes.at(0).cause, AuthorityChange::Cause::kFailover);
  const Lag& lag = result.players[0].figures.lag;
  EXPECT_EQ(lag.longest_wait.cause, Wait::Cause::kChangeOfAuthority);
  EXPECT_NEAR(lag.longest_wait.ms, 1000 * to_seconds(felt), 40);
  EXPECT_EQ(lag.own_waited_ms, 0U);
}

TEST(Blame, ARelayThatStandsStillIsBlamedForIt) {
  Stage stage(prop_region({}, 1));
  const MatchId match = stage.open(stage.lobby(1));
  fault::pause(stage, 0, 300ms);
  stage.run_for(3s);

  const report::Details::Live live = live_details(stage, match);
  const Lag& lag = live.players[0].figures.lag;
  EXPECT_EQ(lag.longest_wait.cause, Wait::Cause::kStandstill);
  EXPECT_NEAR(lag.longest_wait.ms, 300, 50);
  EXPECT_EQ(lag.own_waited_ms, 0U);
  EXPECT_NEAR(live.reigns.thinned_ticks, 18, 3);
}

TEST(Blame, AnOutageOfTheRelaysLineIsNoPlayers) {
  Stage stage(prop_region({}, 1));
  const MatchId match = stage.open(stage.lobby(3));
  fault::isolate(stage, 0, 400ms);
  stage.run_for(3s);

  for (const report::Details::Player& player : live_details(stage, match).players) {
    EXPECT_EQ(player.figures.lag.longest_wait.cause, Wait::Cause::kSharedPath);
    EXPECT_EQ(player.figures.lag.own_waited_ms, 0U);
  }
}

TEST(Blame, ARelaysCountersSumItsPlayersFigures) {
  Stage stage(prop_region({}, 1));
  const MatchId match = stage.open(stage.lobby(2), {.access = {.delay = 20ms}});
  fault::isolate(stage, stage.guests[0].node(), 400ms);
  stage.run_for(5s);

  const ShardCounters counters =
      std::get<reply::Status>(stage.ask(0, request::Status{})).shards.at(0).counters;
  const report::Details::Live live = live_details(stage, match);
  const PlayerFigures& figures = live.players[0].figures;
  EXPECT_GT(figures.refused_inputs, 0U);
  EXPECT_EQ(counters.players.totals[PlayerCounters::kRefusedInputs], figures.refused_inputs);
  EXPECT_EQ(counters.players.totals[PlayerCounters::kOwnWaitedMs], figures.lag.own_waited_ms);
  EXPECT_THAT(counters.players.round_trips, testing::ElementsAre(0, 0, 0, testing::Ge(4), 0, 0, 0, 0, 0, 0));
  EXPECT_NEAR(static_cast<double>(counters.builds.begin()->second.led_us) / 1e6,
              live.whereabouts.head.value / 60.0, 0.3);
}

TEST(Blame, AHandoffSaysWhy) {
  Stage stage;
  const MatchId match = stage.open(stage.lobby(2));
  fault::drain(stage, stage.seat(match, 0), 30s);
  stage.run_for(3s);

  const AuthorityChange change = saved_result(stage, match).reigns.changes.at(0);
  EXPECT_EQ(change.cause, AuthorityChange::Cause::kHandoff);
  EXPECT_EQ(change.why, HandoffWhy::kDrain);
}

TEST(Blame, InputsThatAFailoverMadeLateCountInTheTotalsAndAsItsShare) {
  constexpr std::uint32_t kPauses = 3;
  Stage stage;
  const reply::Created created = stage.create(stage.lobby(2));
  const Guest punctual(stage, created.tickets[0], {.access = {.delay = 60ms}});
  const Guest tardy(stage, created.tickets[1], {}, 80ms);
  stage.run_for(5s);
  const PlayerFigures before = live_details(stage, created.match).players[0].figures;
  for (std::uint32_t pause = 0; pause < kPauses; ++pause) {
    fault::pause(stage, stage.seat(created.match, 0), 1s);
    stage.run_for(6s);
  }

  const MatchResult result = saved_result(stage, created.match);
  const PlayerFigures& after = result.players[0].figures;
  EXPECT_GT(after.failover_inputs, 0U);
  EXPECT_EQ(after.inputs - after.refused_inputs, punctual.applied);
  EXPECT_EQ(after.late_inputs + after.moved_inputs - after.failover_inputs, before.late_inputs);
  EXPECT_EQ(after.refused_inputs - after.failover_refusals, before.refused_inputs);
  EXPECT_EQ(after.loss_permille + after.downlink_loss_permille, 0U);
  const PlayerFigures& held_back = result.players[1].figures;
  EXPECT_GT(held_back.late_inputs, held_back.failover_inputs + held_back.inputs / 2);
  EXPECT_EQ(result.reigns.failovers, kPauses);
  ASSERT_EQ(result.reigns.changes.size(), kPauses + result.reigns.handoffs);
  for (const AuthorityChange& change : result.reigns.changes) {
    EXPECT_GT(change.head, Tick{250});
    EXPECT_LT(change.pause_ms, 1000U);
    EXPECT_TRUE(change.cause == AuthorityChange::Cause::kHandoff || change.pause_ms > 1000 / 60);
  }
}

}  // namespace
}  // namespace tw::sim
