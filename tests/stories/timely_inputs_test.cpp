// Pauses and restarts that must cost no timely input its tick. The auditor judges each verdict.
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

Layout triangle(double side_ms = 8) {
  return {.sites = {{{0, 0}}, {{side_ms, 0}}, {{side_ms / 2, side_ms * 0.87}}}};
}

MatchPlan pinned(MatchPlan plan) {
  plan.pin = "a";
  return plan;
}

Node seat(Fixture& match, std::size_t rank) {
  return node_of(match.roll().newest().seats.at(rank));
}

std::uint32_t lost_inputs(const Fixture& match) {
  std::uint32_t lost = 0;
  for (const auto& player : match.players)
    lost += player->experience().verdicts - player->experience().on_tick;
  return lost;
}

/// The parameter is the stall that it misses. The longer one makes the clock slip.
class AnHeirThatMissedAStall : public testing::TestWithParam<int> {};

TEST_P(AnHeirThatMissedAStall, F749PlaysThroughTheNextPause) {
  Story story(triangle());
  Fixture& match = story.play(pinned(wired(2)));
  const Node authority = seat(match, 0);
  const Node heir = seat(match, 1);
  const Duration stall = GetParam() * 1ms;
  fault::cut(story, authority, heir, kForGood);
  fault::isolate(story, heir, stall + 750ms, fault::From::kRelays);
  story.run_for(50ms);
  fault::pause(story, authority, stall);
  story.run_for(stall + 150ms);
  fault::crash(story, authority, kForGood);
  story.run_for(2s);
  EXPECT_EQ(match.roll().authorities().at(Epoch{2}), heir);
  story.expect_smooth_play(*match.players[0]);
}

INSTANTIATE_TEST_SUITE_P(, AnHeirThatMissedAStall, testing::Values(750, 930));

TEST(TimelyInputs, F749ARecordThatNoStandbyKnowsToBeCommittedEndsAPauseToo) {
  // In some of these, one record has been committed and no other sent.
  for (Duration dies = 752ms; dies <= 770ms; dies += 3ms) {
    SCOPED_TRACE(to_ms(dies));
    Story story(triangle(2));
    Fixture& match = story.play(pinned(wired(2)));
    for (const auto& machine : story.machines) fault::pause(story, machine->node(), 750ms);
    story.run_for(dies);
    fault::crash(story, seat(match, 0), kForGood);
    fault::cut(story, seat(match, 1), seat(match, 2), 700ms);
    story.run_for(2s);
    EXPECT_GT(match.roll().newest().epoch, Epoch{1});
    story.expect_smooth_play(*match.players[0]);
  }
}

TEST(TimelyInputs, F750ThoseThatOverflowARecordKeepTheirTicks) {
  Layout layout = triangle();
  layout.rules.players_max = TW_PLAYERS_MAX;
  Story story(layout);
  MatchPlan plan = pinned(wired(TW_PLAYERS_MAX));
  for (Entrant& entrant : plan.entrants)
    entrant.habits = {.input_bytes_max = TW_INPUT_BYTES_MAX, .fills_inputs = true};
  Fixture& match = story.play(plan);
  for (const auto& machine : story.machines) fault::pause(story, machine->node(), 800ms);
  story.run_for(5ms);
  for (const auto& player : match.players) player->command(Bytes(TW_COMMAND_BYTES_MAX, 1));
  story.run_for(20ms);
  // Its socket would be full before its record.
  fault::isolate(story, match.authority(), 220ms, fault::From::kPlayers);
  story.run_for(2s);
  EXPECT_EQ(match.roll().newest().epoch, Epoch{1});
  story.expect_smooth_play(*match.players[0]);
}

TEST(TimelyInputs, F769AreJudgedByTheSlipThatIsMade) {
  // The commits that wait behind the inputs prevent the slip, or only shorten it.
  for (const Duration pause : {600ms, 1000ms}) {
    Story story({.sites = {{{0, 0}}, {{8, 0}}}});
    MatchPlan plan = pinned(wired(2));
    plan.entrants[1].habits.late_by = 100ms;
    Fixture& match = story.play(plan);
    fault::pause(story, seat(match, 1), 350ms + pause - 40ms);
    story.run_for(350ms);
    fault::pause(story, seat(match, 0), pause - 20ms);
    story.run_for(3s);
    EXPECT_EQ(match.roll().newest().epoch, Epoch{1});
    story.expect_smooth_play(*match.players[0]);
  }
}

/// A lone seat commits at once, so it tells these verdicts in the very turn in which its clock slips.
TEST(TimelyInputs, F1231ThoseThatLeaveWhileTheClockStandsAreNoLaterForThat) {
  Story story({.sites = {{{0, 0}}}});
  MatchPlan plan = wired(1);
  plan.entrants[0].habits.late_by = 130ms;
  const Fixture& match = story.play(plan);
  fault::pause(story, match.authority(), 2s);
  story.run_for(3s);
  EXPECT_THAT(story.failures.lines(), testing::IsEmpty());
}

TEST(TimelyInputs, F770OutliveTheRelayThatPassedThemOn) {
  Layout layout = triangle();
  layout.sites.push_back({{-2, -2}});
  Story story(layout);
  MatchPlan plan = pinned(wired(3));
  plan.sites = {"a", "b", "c"};
  Fixture& match = story.play(plan);
  const Player& player = *match.players[0];
  for (Node relay = 0; relay < 3; ++relay) fault::cut(story, player.node(), relay, 4300ms);
  story.run_for(3s);
  story.expect_smooth_play(player);

  for (const std::size_t rank : {1, 2}) fault::pause(story, seat(match, rank), 300ms);
  story.machines[match.authority()]->pause_inside(1, 1, 300ms, false);
  const auto smaller = std::make_shared<Mesh>(*story.mesh);
  smaller->sites.pop_back();
  smaller->relays.pop_back();
  story.timeline.after(250ms, [&] { story.machines[match.authority()]->reload(smaller); });
  story.timeline.after(310ms, [&] { story.machines[match.authority()]->reload(story.mesh); });
  story.run_for(2s);
  EXPECT_EQ(match.roll().newest().epoch, Epoch{1});
  story.expect_smooth_play(player);
}

/// The first heir has restarted and has a seat again, but its far players still use the links that it forgot.
class ARestartedHeir : public testing::Test {
 protected:
  void SetUp() override {
    fault::crash(story, restarted, 1s);
    story.run_for(1s);
    bool is_back = false;
    story.on_report = [&](Node /*relay*/, const Report& report) {
      const auto* const leading = std::get_if<report::Leading>(&report);
      is_back |= leading != nullptr && !leading->refresh;
    };
    ASSERT_TRUE(story.run_until([&] { return is_back; }, 5s));
    story.on_report = nullptr;
    lost_before = lost_inputs(match);
  }

  void expect_a_successor_that_loses_nothing() {
    story.run_for(3s);
    EXPECT_GT(match.roll().newest().epoch, Epoch{1});
    EXPECT_EQ(lost_inputs(match), lost_before);
  }

  Story story{triangle(80)};
  Fixture& match = story.play(pinned({.entrants = {4, Entrant{{40, 23}, {.delay = 50ms}}}}));
  const Node restarted = seat(match, 1);
  std::uint32_t lost_before = 0;
};

TEST_F(ARestartedHeir, F641CostsATakeoverNoInput) {
  fault::crash(story, match.authority(), kForGood);
  expect_a_successor_that_loses_nothing();
}

TEST_F(ARestartedHeir, F641GivesWayToAnAuthorityThatHasJustSteppedDown) {
  const Node first = match.authority();
  fault::isolate(story, restarted, 3s, fault::From::kPlayers);
  fault::pause(story, first, 900ms);
  ASSERT_TRUE(story.run_until([&] { return match.roll().newest().epoch > Epoch{1}; }, 900ms));
  ASSERT_NE(match.authority(), restarted);
  const Epoch second = match.roll().newest().epoch;
  fault::crash(story, match.authority(), kForGood);
  ASSERT_TRUE(story.run_until([&] { return match.roll().newest().epoch > second; }, 2s));
  EXPECT_EQ(match.authority(), first);
}

/// The authority loses its way to the players and to the other standby, just as the heir has a seat again.
TEST(TimelyInputs, F641AHandoffForTroubleWaitsForTheLinksOfARestartedHeir) {
  for (const Duration unheard : {800ms, 900ms}) {
    SCOPED_TRACE(to_ms(unheard));
    Story story(triangle());
    Fixture& match = story.play(pinned({.entrants = {2, Entrant{{-2, -2}, {.delay = 22ms}}}}));
    const Node first = match.authority();
    const Node restarted = seat(match, 1);
    const Node other = seat(match, 2);
    fault::crash(story, restarted, 1s);
    story.run_for(1s);
    fault::isolate(story, restarted, unheard, fault::From::kPlayers, fault::Way::kOutOnly);
    ASSERT_TRUE(story.run_until([&] { return match.roll().newest().whole; }, 500ms));
    fault::isolate(story, other, 2s, fault::From::kRelays);
    fault::isolate(story, first, 3s, fault::From::kPlayers, fault::Way::kOutOnly);
    EXPECT_TRUE(story.run_until([&] { return match.authority() == restarted; }, 1500ms));
    story.run_for(2s);
  }
}

/// The other two relays drain just as it has a seat again.
TEST(TimelyInputs, F641AHandoffWaitsForTheLinksOfARestartedHeir) {
  for (Duration after = 1400ms; after <= 1700ms; after += 75ms) {
    SCOPED_TRACE(to_ms(after));
    Story story(triangle(80));
    Fixture& match = story.play(pinned({.entrants = {4, Entrant{{40, 23}, {.delay = 100ms}}}}));
    const Node other = seat(match, 2);
    fault::crash(story, seat(match, 1), 1s);
    story.run_for(after - 100ms);
    fault::drain(story, other, kForGood);
    story.run_for(100ms);
    fault::drain(story, match.authority(), kForGood);
    story.run_for(4s);
    EXPECT_GT(match.roll().newest().epoch, Epoch{1});
  }
}

/// One player's game hangs while the nearest relay restarts, so it alone keeps a link that is gone.
TEST(TimelyInputs, F641AMatchDoesNotReturnToARelayThatLacksTheLinkOfASilentPlayer) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Story story(triangle(40), seed);
    Fixture& match = story.play(wired(2));
    const Node nearest = match.authority();
    fault::crash(story, nearest, 300ms);
    story.run_for(280ms);
    fault::freeze(story, *match.players[1], 4900ms);
    story.run_for(1s);
    const auto is_back = [&] { return match.authority() == nearest; };
    EXPECT_FALSE(story.run_until(is_back, 3900ms)) << seed;
    EXPECT_TRUE(story.run_until(is_back, 20s)) << seed;
  }
}

/// How many inputs are refused if a restarted relay must take over, `seated_for` after it has a seat again,
/// because the other standby's log lags.
int refused_by_a_restarted_heir(Duration seated_for) {
  Layout layout = prop_region({}, 3);
  layout.sites = triangle(2).sites;
  Stage stage(layout);
  request::Create lobby = stage.lobby(4);
  lobby.pin = "a";
  const MatchId match = stage.open(lobby, {.access = {.delay = 50ms}});
  stage.run_for(3s);
  const Node first = stage.seat(match, 0);
  const Node restarted = stage.seat(match, 1);
  const Node lagging = stage.seat(match, 2);
  fault::crash(stage, restarted, 1s);
  stage.run_for(1s);
  bool is_back = false;
  stage.on_report = [&](Node /*relay*/, const Report& report) {
    const auto* const leading = std::get_if<report::Leading>(&report);
    is_back |= leading != nullptr && !leading->refresh && leading->whereabouts.whole;
  };
  EXPECT_TRUE(stage.run_until([&] { return is_back; }, 5s));
  stage.on_report = nullptr;
  stage.run_for(seated_for);
  int refused = 0;
  for (Guest& guest : stage.guests) {
    guest.on_event = [&](const tw_event& event) {
      if (event.kind == TW_EVENT_VERDICT && event.verdict.fate != TW_FATE_APPLIED) ++refused;
    };
  }
  fault::cut(stage, first, lagging, kForGood);
  stage.run_for(260ms);
  fault::crash(stage, first, kForGood);
  stage.run_for(3s);
  EXPECT_EQ(stage.roll(match).authorities().at(Epoch{2}), restarted);
  return refused;
}

TEST(TimelyInputs, F641OutliveATakeoverThatOnlyARestartedHeirCanMake) {
  ASSERT_EQ(refused_by_a_restarted_heir(5s), 0);
  EXPECT_EQ(refused_by_a_restarted_heir(0s), 0);
}

/// How many inputs are refused after a handoff whose heir dies at once. Its first record reaches only one
/// seat, and takes `delay` longer than it should.
int refused_after_a_brief_epoch(Duration delay) {
  Layout layout = prop_region({}, 3);
  layout.sites = triangle().sites;
  Stage stage(layout);
  request::Create lobby = stage.lobby(1);
  lobby.pin = "a";
  const MatchId match = stage.open(lobby, {.access = {.delay = 100ms}});
  stage.run_for(2s);
  const Node first = stage.seat(match, 0);
  int refused = 0;
  stage.guests[0].on_event = [&](const tw_event& event) {
    if (event.kind == TW_EVENT_VERDICT && event.verdict.fate != TW_FATE_APPLIED) ++refused;
  };
  stage.on_report = [&](Node relay, const Report& report) {
    const auto* const activity = std::get_if<report::Activity>(&report);
    if (relay != first || activity == nullptr || activity->kind != report::Activity::Kind::kHandingOff)
      return;
    stage.timeline.after(2ms, [&, heir = node_of(activity->other)] {
      fault::cut(stage, heir, first, kForGood, fault::Way::kOutOnly);
      fault::cut(stage, first, static_cast<Node>(3 - first - heir), 690ms);
      fault::degrade(stage, heir, {.delay = delay}, 1s);
      stage.timeline.after(10ms, [&, heir] { fault::crash(stage, heir, kForGood); });
    });
  };
  stage.machines[first]->drain();
  stage.run_for(3s);
  stage.on_report = nullptr;
  EXPECT_GT(stage.roll(match).newest().epoch, Epoch{2});
  return refused;
}

TEST(TimelyInputs, F749OutliveATakeoverByASeatThatHadNoTimeToFollowTheClock) {
  ASSERT_EQ(refused_after_a_brief_epoch(0ms), 0);
  EXPECT_EQ(refused_after_a_brief_epoch(650ms), 0);
}

}  // namespace
}  // namespace tw::sim
