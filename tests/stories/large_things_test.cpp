// Inputs, commands, views and states that are large for the narrow, lossy or long path that they must cross.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

Visitor::Line narrow(std::size_t mtu) {
  return {.access = {.delay = 2ms, .mtu = mtu}};
}

TEST(NarrowPaths, APlayerWithLargeInputsIsHeardAgainAfterAnOutage) {
  Stage stage;
  stage.open(stage.lobby(1), narrow(1000));
  Guest& guest = stage.guests[0];
  guest.input_bytes = TW_INPUT_BYTES_MAX;
  const auto applied_in_a_second = [&] {
    const std::uint32_t before = guest.applied;
    stage.run_for(1s);
    return guest.applied - before;
  };
  ASSERT_GT(applied_in_a_second(), 50U);
  fault::isolate(stage, guest.node(), 1s);
  stage.run_for(10s);
  const std::uint32_t applied = applied_in_a_second();
  EXPECT_GT(applied, 50U);
}

TEST(NarrowPaths, APlayerGetsAnOutcomeThatIsLargerThanItsPath) {
  Stage stage;
  ASSERT_TRUE(stage.saves(0, stage.open(stage.lobby(1, {.outcome_bytes = 1100}), narrow(1000))));
  stage.run_for(20s);
  ASSERT_TRUE(stage.guests[0].saw_final);
  EXPECT_EQ(stage.guests[0].closed, TW_CLOSE_SAVED);
}

TEST(NarrowPaths, ACommandThatIsLargerThanThePathIsAnswered) {
  Stage stage;
  stage.open(stage.lobby(1), narrow(576));
  Guest& guest = stage.guests[0];
  int answered = 0;
  guest.on_event = [&](const tw_event& event) { answered += event.kind == TW_EVENT_COMMAND ? 1 : 0; };
  const Bytes command(TW_COMMAND_BYTES_MAX, 7);
  for (const std::uint32_t size : {8, +TW_COMMAND_BYTES_MAX, 8})
    ASSERT_EQ(tw_client_command(guest.client(), command.data(), size, nullptr), TW_SUBMITTED);
  stage.run_for(15s);
  ASSERT_GE(answered, 1);
  EXPECT_EQ(answered, 3);
}

TEST(NarrowPaths, APlayerWhoseViewFitsNoPiecesIsToldSo) {
  for (const std::uint32_t view_bytes : {15'000U, 16'000U, 16'384U}) {
    for (const std::size_t mtu : {290U, 300U, 320U}) {
      SCOPED_TRACE(testing::Message() << view_bytes << " bytes, MTU " << mtu);
      Stage stage(prop_region({.view_bytes = view_bytes}));
      const Guest guest(stage, stage.create(stage.lobby(1)).tickets[0], narrow(mtu));
      stage.run_for(30s);
      EXPECT_TRUE(guest.frames > 0 || guest.closed == TW_CLOSE_DATAGRAMS_TOO_LARGE);
    }
  }
}

TEST(NarrowPaths, ASpectatorWatchesWhereAPlayerCanPlay) {
  Stage stage(prop_region({.view_bytes = 2048}));
  const MatchId match = stage.open(stage.lobby(1), narrow(1200));
  const Viewer on_a_wide_path(stage, match);
  const Viewer viewer(stage, match, narrow(1200));
  stage.run_for(15s);
  ASSERT_GT(on_a_wide_path.states, 0U);
  EXPECT_GT(viewer.states, 0U);
}

TEST(LargeViews, ReachAPlayerWhoseLineBuffersHalfOfOne) {
  Stage stage(prop_region({.view_bytes = TW_VIEW_BYTES_MAX}));
  const reply::Created created = stage.create(stage.lobby(2));
  const auto buffering = [](double kb) {
    return Visitor::Line{.access = {.delay = 2ms, .down_kbit_s = 2000, .buffer_kb = kb}};
  };
  const Guest roomy(stage, created.tickets[0], buffering(64));
  const Guest guest(stage, created.tickets[1], buffering(8));
  stage.run_for(10s);
  ASSERT_GT(roomy.frames, 0U);
  EXPECT_GT(guest.frames, 0U);
}

/// With nobody served, an authority suspects its own line. But each heir would begin the view afresh.
TEST(LargeViews, ReachALonePlayerWhoseLineBuffersHalfOfOne) {
  Stage stage(prop_region({.view_bytes = TW_VIEW_BYTES_MAX}));
  const Guest guest(stage, stage.create(stage.lobby(1)).tickets[0],
                    {.access = {.delay = 2ms, .down_kbit_s = 2000, .buffer_kb = 8}});
  stage.run_for(10s);
  EXPECT_GT(guest.frames, 120U);
}

TEST(LargeViews, KeepComingThoughEveryChangeIsLargerThanTheLinesBuffer) {
  Stage stage(prop_region({.tick_rate = 20, .view_bytes = 12'000}));
  const reply::Created created = stage.create(stage.lobby(2, {.churn_bytes = 11'000}));
  stage.guests.emplace_back(stage, created.tickets[0], Visitor::Line{});
  stage.guests.emplace_back(stage, created.tickets[1],
                            Visitor::Line{.access = {.delay = 2ms, .down_kbit_s = 8000, .buffer_kb = 8}});
  stage.run_for(5s);
  const std::uint32_t applied_before = stage.guests.back().applied;
  const std::int64_t wait_ms = stage.longest_wait_ms(20s);
  EXPECT_GT(stage.guests.back().applied, applied_before);
  EXPECT_LT(wait_ms, 1000);
}

/// Its client tries one link after another, and pieces add up only on one.
TEST(LargeViews, KeepComingThoughTheLineBuffersAFifthOfOne) {
  Stage stage(prop_region({.tick_rate = 20, .view_bytes = TW_VIEW_BYTES_MAX}));
  const reply::Created created = stage.create(stage.lobby(2, {.churn_bytes = 16'000}));
  stage.guests.emplace_back(stage, created.tickets[0], Visitor::Line{});
  stage.guests.emplace_back(stage, created.tickets[1],
                            Visitor::Line{.access = {.delay = 2ms, .down_kbit_s = 2000, .buffer_kb = 4}});
  stage.run_for(5s);
  const std::int64_t wait_ms = stage.longest_wait_ms(15s);
  EXPECT_LT(wait_ms, 1000);
}

TEST_OVER_SEEDS(LargeViews, KeepComingThoughSuchALineIsAlsoThin) {
  Stage stage(prop_region({.tick_rate = 20, .view_bytes = TW_VIEW_BYTES_MAX}));
  const reply::Created created = stage.create(stage.lobby(2, {.churn_bytes = 16'000}));
  stage.guests.emplace_back(stage, created.tickets[0], Visitor::Line{});
  stage.guests.emplace_back(stage, created.tickets[1],
                            Visitor::Line{.access = {.delay = 2ms, .down_kbit_s = 128, .buffer_kb = 4}});
  stage.run_for(5s);
  const std::int64_t wait_ms = stage.longest_wait_ms(15s);
  ASSERT_GT(stage.guests.back().frames, 0U);
  EXPECT_LT(wait_ms, 5000);
  MISSES_AT_MOST(5) EXPECT_LT(wait_ms, 2500) << "The line carries a frame in half that";
}

TEST(LargeViews, OfTwoDatagramsComeOverALineThatBuffersOne) {
  const auto inputs_applied = [](std::uint32_t bytes) {
    Stage stage(prop_region({.view_bytes = bytes + 200}));
    const reply::Created created = stage.create(stage.lobby(1, {.churn_bytes = bytes}));
    stage.guests.emplace_back(
        stage, created.tickets[0],
        Visitor::Line{.access = {.delay = 25ms, .down_kbit_s = 1000, .buffer_kb = 1.9}});
    stage.run_for(15s);
    return stage.guests.back().applied;
  };
  EXPECT_GT(inputs_applied(2400), 0U);
  const std::uint32_t with_a_smaller_view = inputs_applied(1900);
  EXPECT_GT(with_a_smaller_view, 0U);
}

TEST(LargeViews, AndTheFinalOneComeWhateverTheirSizeOverAnyLineThatBuffersOneDatagram) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    lab::Dice dice(seed);
    const auto view_bytes = static_cast<std::uint32_t>(1200 * std::pow(13, dice.unit()));
    const auto churn_bytes = static_cast<std::uint32_t>(dice.below(view_bytes - 200));
    Stage stage(prop_region({.tick_rate = dice.chance(0.5) ? 20U : 60U, .view_bytes = view_bytes}, 3), seed);
    const reply::Created created = stage.create(stage.lobby(1, {.churn_bytes = churn_bytes}));
    const lab::Link line{
        .delay = dice.between(2ms, 100ms), .down_kbit_s = 96 * std::pow(20, dice.unit()), .buffer_kb = 1.6};
    const Guest guest(stage, created.tickets[0], {.access = line});
    EXPECT_TRUE(stage.run_until([&] { return guest.applied > 0 && guest.states > 1; }, 20s)) << seed;
    ASSERT_TRUE(stage.saves(0, created.match));
    stage.run_until([&] { return guest.closed.has_value(); }, 40s);
    EXPECT_TRUE(guest.saw_final) << seed;
  }
}

TEST(LargeViews, TheFinalOneBringsEveryVerdictThoughTheLineWasDarkAcrossTheEnd) {
  for (Duration ends_after = 200ms; ends_after < 2s; ends_after += 200ms) {
    Stage stage(prop_region({.view_bytes = 12'000}, 3));
    const MatchId match = stage.open(stage.lobby(2, {.churn_bytes = 11'000}));
    Guest& guest = stage.guests.back();
    std::optional<std::uint32_t> applied_by_then;
    guest.after_turn = [&] {
      if (guest.saw_final && !applied_by_then) applied_by_then = guest.applied;
    };
    const auto darken = [&](bool on) {
      for (Node relay = 0; relay < 3; ++relay) stage.network.cut(relay, guest.node(), on);
    };
    darken(true);
    stage.run_for(ends_after);
    stage.machines[0]->ask(request::End{match}, [](const Reply& /*reply*/) {});
    stage.run_for(1500ms);
    darken(false);
    stage.run_until([&] { return guest.closed.has_value(); }, 20s);
    EXPECT_EQ(guest.closed, TW_CLOSE_SAVED);
    EXPECT_EQ(applied_by_then, guest.applied) << to_ms(ends_after);
  }
}

/// One player in five or so is lucky, so there are sixteen.
TEST(LargeViews, ReachPlayersWhoLoseAFifthOfTheirDatagrams) {
  Stage stage(prop_region({.view_bytes = TW_VIEW_BYTES_MAX}));
  for (const Ticket& ticket : stage.create(stage.lobby(16)).tickets)
    stage.guests.emplace_back(stage, ticket, Visitor::Line{.access = {.delay = 20ms, .loss_pct = 20}});
  const std::int64_t wait_ms = stage.longest_wait_ms(6s);
  EXPECT_LT(wait_ms, 5000);
  EXPECT_EQ(stage.tally.handoffs, 0);  // Each player would have to gather a whole view again.
}

TEST(LargeRecords, ATakeoverWithManyKeptInputsCrossesLossyTrunks) {
  Stage stage(prop_region({.tick_rate = TW_TICK_RATE_MAX}, 3));
  const MatchId match = stage.open(stage.lobby(TW_PLAYERS_MAX));
  for (Guest& guest : stage.guests) guest.input_bytes = TW_INPUT_BYTES_MAX;
  const Node heir = stage.seat(match, 1);
  const Node other = stage.seat(match, 2);
  stage.network.degrade(heir, other, {.loss_pct = 25}, true);
  stage.network.degrade(other, heir, {.loss_pct = 25}, true);
  fault::pause(stage, other, 700ms);
  fault::crash(stage, stage.seat(match, 0), kForGood);
  stage.run_for(700ms);
  const std::int64_t wait_ms = stage.longest_wait_ms(6s);
  EXPECT_LT(wait_ms, 5000);
}

TEST_OVER_SEEDS(StuckSpectators, OneStartsOnALargeStateBehindALongTrunk) {
  constexpr Place kFar{140, 0};
  Layout layout = prop_region({.state_bytes = 2 << 20}, 3);
  layout.sites.push_back({kFar});
  Stage stage(layout);
  const MatchId match = stage.open(stage.lobby(1));
  const Viewer near(stage, match);
  const Viewer far(stage, match, {kFar});
  stage.run_until([&] { return near.states > 0 && far.states > 0; }, 20s);
  ASSERT_GT(near.states, 0U);
  MISSES_AT_MOST(3) EXPECT_GT(far.states, 0U);
  EXPECT_TRUE(stage.run_until([&] { return far.states > 0; }, 6s));
}

TEST(StuckSpectators, OneLeavesASeatWhoseTrunksAreCut) {
  Stage stage;
  const MatchId match = stage.open(stage.lobby(1));
  const Node standby = stage.seat(match, 2);
  Viewer viewer(stage, match, {stage.place_of(standby)});
  stage.run_for(2s);
  ASSERT_EQ(viewer.relay(), standby);
  ASSERT_GT(viewer.states, 0U);
  fault::isolate(stage, standby, kForGood, fault::From::kRelays);
  ASSERT_LT(stage.longest_wait_ms(15s), 1000);
  EXPECT_LT(to_ms(viewer.longest_wait()), 10'000);
}

}  // namespace
}  // namespace tw::sim
