// Spectators in the simulator. Concluding a story checks every state and event that they were shown against
// the players' history, their audiences and their delays.
#include "lab/sim/lines.h"
#include "lab/sim/onlooker.h"
#include "lab/sim/storm.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

using One = Onlookers::One;

/// The region, and two sites so far from it that they get no seat.
Layout wide() {
  Layout layout = region();
  layout.sites.push_back({{90, 0}});
  layout.sites.push_back({{100, 10}});
  return layout;
}
constexpr Place kFarAway{88, 0};
constexpr Node kFarRelay = 5;

void expect_to_see_the_end(Story& story, Fixture& match, const Onlookers& crowd, Duration delay = {}) {
  match.end();
  const auto all_closed = [&] {
    return std::ranges::all_of(crowd.all, [](const One& one) { return one.closed.has_value(); });
  };
  EXPECT_TRUE(story.run_until(all_closed, delay + 5s));
  for (const One& one : crowd.all) {
    EXPECT_EQ(one.closed, TW_CLOSE_SAVED);
    EXPECT_TRUE(one.saw_final);
  }
  story.conclude();
}

/// They come over a second, and are all watching when it returns.
void gather(Story& story, Onlookers& crowd, int count) {
  for (int come = 0; come < count; ++come) {
    crowd.add(crowd.ticket());
    story.run_for(Duration{1s} / count);
  }
  story.run_for(500ms);
}

spectate::Figures figures_of(Story& story, Node relay) {
  return story.loads().at(relay).counters.spectating;
}

TEST(Spectators, WatchThroughTheirNearestRelayUntilTheEnd) {
  Story story(wide());
  Fixture& match = story.play(wired(3));
  Onlookers crowd(story, match, kFarAway);
  const One& one = crowd.add(crowd.ticket());
  story.run_for(1s);
  EXPECT_EQ(one.relay(), kFarRelay);
  EXPECT_EQ(one.status().phase, TW_SPECTATOR_WATCHING);

  const std::uint32_t before = one.states;
  story.run_for(4s);
  EXPECT_NEAR(one.states - before, 4 * 30, 2);
  EXPECT_LT(one.longest_wait, 60ms);
  EXPECT_GE(one.events, 3U);
  EXPECT_EQ(one.gaps, 0U);
  tw_screen screen{};
  ASSERT_EQ(tw_spectator_screen(one.client.get(), story.timeline.now().time_since_epoch().count(), &screen),
            1);
  EXPECT_EQ(screen.to_tick, screen.from_tick + 2);
  EXPECT_EQ(static_cast<const Witness*>(screen.from_view)->tick, screen.from_tick);
  expect_to_see_the_end(story, match, crowd);
}

TEST(Spectators, GetEvenlySpacedStatesThoughAPlayerHoldsBackTheSeal) {
  Story story;
  MatchPlan plan = wired(2);
  plan.entrants[1].access = {.delay = 2ms, .stall_every = 400ms, .stall = 120ms};
  Fixture& match = story.play(plan);
  Onlookers crowd(story, match, {5, 5});
  const One& one = crowd.add(crowd.ticket());
  story.run_for(5s);
  EXPECT_GT(match.players[0]->experience().longest_gap, 100ms);
  EXPECT_LT(one.longest_wait, 60ms);
  expect_to_see_the_end(story, match, crowd);
}

TEST(Spectators, OfAGameThatDivergedGetItsResultAndNoWrongState) {
  Layout three = region();
  three.sites.resize(3);
  Story story(three);
  Fixture& match = story.play(wired(2));
  Onlookers crowd(story, match, {5, 5});
  crowd.add(crowd.ticket());
  fault::glitch(story, 200, 0);
  story.on_report = [&, authority = match.authority()](Node /*relay*/, const Report& report) {
    const auto* const activity = std::get_if<report::Activity>(&report);
    if (activity != nullptr && activity->kind == report::Activity::Kind::kNondeterminism)
      story.timeline.after({}, [&story, authority] { fault::crash(story, authority, kForGood); });
  };
  ASSERT_TRUE(story.run_until([&] { return match.result().has_value(); }, 10s));
  EXPECT_EQ(match.result().value().reason, EndReason::kNondeterministic);

  crowd.add(crowd.ticket());
  story.run_for(8s);
  for (const One& one : crowd.all) {
    EXPECT_EQ(one.closed, TW_CLOSE_SAVED);
    EXPECT_FALSE(one.saw_final);
  }
}

TEST(Spectators, ACrowdCostsOneStreamAndAFewEncodings) {
  Story story(wide());
  Fixture& match = story.play(wired(2));
  Onlookers crowd(story, match, kFarAway);
  const auto trunk_bytes_in_a_second = [&] {
    story.run_for(1s);
    std::size_t bytes = 0;
    const auto tap = story.network.on_send;
    story.network.on_send = [&](const Datagram& datagram) {
      tap(datagram);
      if (node_of(datagram.to) == kFarRelay && node_of(datagram.from) < kFarRelay)
        bytes += datagram.bytes.size();
    };
    story.run_for(1s);
    story.network.on_send = tap;
    return static_cast<double>(bytes);
  };
  crowd.add(crowd.ticket());
  const double for_one = trunk_bytes_in_a_second();
  for (std::uint8_t more = 0; more < 99; ++more)
    crowd.add(crowd.ticket(0, {TW_SCOPE_TEAM, static_cast<std::uint8_t>(more % 2)}));
  EXPECT_NEAR(trunk_bytes_in_a_second(), for_one, for_one / 10);

  const spectate::Figures figures = figures_of(story, kFarRelay);
  EXPECT_EQ(figures.spectators, 100U);
  EXPECT_EQ(figures.showings, 1U);
  EXPECT_LT(figures.scenes_encoded * 10, figures.datagrams_out);
  expect_to_see_the_end(story, match, crowd);
}

TEST(Spectators, ADelayHoldsBackStatesEventsAndTheEndAndOutlivesTheSeats) {
  Story story(wide());
  Fixture& match = story.play(wired(2));
  Onlookers crowd(story, match, kFarAway);
  const One& prompt = crowd.add(crowd.ticket());
  const One& late = crowd.add(crowd.ticket(20));
  story.run_for(5s);
  EXPECT_EQ(late.states, 0U);
  EXPECT_EQ(late.status().phase, TW_SPECTATOR_WAITING);
  EXPECT_NEAR(late.status().wait_ms, 15'500, 700);
  story.run_for(20s);
  EXPECT_NEAR(static_cast<double>(prompt.tick - late.tick), 20 * 60, 4);

  // The seats have kept the past, so a newcomer at another relay need not wait.
  Onlookers others(story, match, {0, 0});
  const One& newcomer = others.add(others.ticket(20));
  story.run_for(1s);
  EXPECT_NEAR(static_cast<double>(newcomer.tick - late.tick), 0, 8);

  match.end();
  story.run_for(10s);
  EXPECT_EQ(prompt.closed, TW_CLOSE_SAVED);
  EXPECT_FALSE(late.closed);
  // No seat is left, and the homes can only say how the match ended.
  fault::crash(story, kFarRelay, kForGood);
  expect_to_see_the_end(story, match, crowd, 10s);
  EXPECT_LT(late.longest_wait, 2s);
}

TEST(Spectators, TheHomesWordOfTheEndIsDelayedToo) {
  Story story;
  Fixture& match = story.play(wired(2));
  Onlookers crowd(story, match, {0, 0});
  const Ticket ticket = crowd.ticket(15);
  match.end();
  story.run_for(5s);
  const One& one = crowd.add(ticket);
  story.run_for(14s);
  EXPECT_FALSE(one.closed);
  story.run_for(3s);
  EXPECT_EQ(one.closed, TW_CLOSE_SAVED);
  story.conclude();
}

TEST(Spectators, LoseNoEventToATakeoverAHandoffOrTheDeathOfTheirRelay) {
  for (const std::uint16_t delay_s : std::array<std::uint16_t, 2>{0, 3}) {
    SCOPED_TRACE(delay_s);
    Story story(wide());
    Fixture& match = story.play(wired(3));
    Onlookers crowd(story, match, kFarAway, {.delay = 5ms, .jitter = 5ms, .loss_pct = 3});
    for (int count = 0; count < 5; ++count) crowd.add(crowd.ticket(delay_s));
    story.run_for(5s);
    fault::crash(story, match.authority(), 2s);
    story.run_for(4s);
    fault::drain(story, match.authority(), 1s);
    story.run_for(4s);
    fault::crash(story, kFarRelay, kForGood);
    story.run_for(4s);
    for (const One& one : crowd.all) {
      EXPECT_EQ(one.relay(), kFarRelay + 1);
      EXPECT_EQ(one.gaps, 0U);
      EXPECT_LT(one.longest_wait, 2s);
    }
    expect_to_see_the_end(story, match, crowd, delay_s * 1s);
  }
}

TEST(Spectators, LeaveARelayThatDrainsOrIsCutOffFromTheSeats) {
  for (const bool drains : {true, false}) {
    Story story(wide());
    Fixture& match = story.play(wired(2));
    Onlookers crowd(story, match, kFarAway);
    const One& one = crowd.add(crowd.ticket());
    story.run_for(2s);
    drains ? fault::drain(story, kFarRelay, kForGood)
           : fault::isolate(story, kFarRelay, kForGood, fault::From::kRelays);
    story.run_for(6s);
    EXPECT_EQ(one.relay(), kFarRelay + 1);
    EXPECT_EQ(one.gaps, 0U);
    EXPECT_LT(one.longest_wait, drains ? 1500ms : 4500ms);
    expect_to_see_the_end(story, match, crowd);
  }
}

/// A relay catches up from a key in bursts of reels, which come in any order.
TEST(Spectators, CatchUpAtANewRelayThoughItsTrunksReorder) {
  Layout layout = wide();
  layout.backbone.reorder_pct = 30;
  Story story(layout);
  Fixture& match = story.play(wired(6));
  Onlookers crowd(story, match, kFarAway);
  const One& one = crowd.add(crowd.ticket());
  story.run_for(3800ms);
  fault::drain(story, kFarRelay, kForGood);
  story.run_for(3s);
  EXPECT_EQ(one.relay(), kFarRelay + 1);
  EXPECT_LT(std::max(one.longest_wait, story.timeline.now() - one.state_at), 1500ms);
  expect_to_see_the_end(story, match, crowd);
}

TEST(Spectators, AreBackSoonAfterEveryRelayHasShedThem) {
  for (const double bit_s : {100e3, 500e3}) {
    SCOPED_TRACE(bit_s);
    Layout three = region();
    three.sites.resize(3);
    Story story(three);
    Fixture& match = story.play(wired(6));
    Onlookers crowd(story, match, {5, 5});
    gather(story, crowd, 8);
    for (const auto& machine : story.machines) fault::throttle(story, machine->node(), {bit_s, 100ms}, 6s);
    story.run_for(10s);
    for (const One& one : crowd.all) EXPECT_LT(story.timeline.now() - one.state_at, 500ms);
    expect_to_see_the_end(story, match, crowd);
  }
}

TEST(Spectators, FollowANewAddressWithoutAnotherHandshake) {
  Story story;
  Fixture& match = story.play(wired(2));
  Onlookers crowd(story, match, {3, 3});
  One& one = crowd.add(crowd.ticket());
  story.run_for(4s);
  Onlookers::rebind(one);
  story.run_for(2s);
  EXPECT_GT(one.longest_wait, 40ms);
  EXPECT_LT(one.longest_wait, 350ms);
  expect_to_see_the_end(story, match, crowd);
}

TEST(Spectators, OneWhoFallsSilentCostsNothingAndComesBackToAGap) {
  Story story(wide());
  Fixture& match = story.play(wired(2));
  Onlookers crowd(story, match, kFarAway);
  One& one = crowd.add(crowd.ticket());
  story.run_for(2s);
  EXPECT_GT(figures_of(story, match.authority()).spool_bytes, 0U);
  one.frozen = true;
  story.run_for(3s);
  const std::uint64_t bytes = one.bytes;
  story.run_for(32s);
  EXPECT_EQ(one.bytes, bytes);
  for (const report::Load& load : story.loads()) {
    const spectate::Figures& figures = load.counters.spectating;
    EXPECT_EQ(figures.spectators + figures.showings + figures.spool_bytes, 0U);
  }

  one.frozen = false;
  story.run_for(2s);
  EXPECT_EQ(one.gaps, 1U);
  expect_to_see_the_end(story, match, crowd);
}

TEST(Spectators, ASpoolDoesNotGrowWithTheMatchBeyondTheLongestDelay) {
  Story story;
  Fixture& match = story.play(wired(2));
  Onlookers crowd(story, match, {3, 3});
  crowd.add(crowd.ticket(4));
  story.run_for(std::chrono::seconds{watch::kDelaySecondsMax} + 60s);
  const auto early = static_cast<double>(figures_of(story, match.authority()).spool_bytes);
  story.run_for(150s);
  EXPECT_NEAR(static_cast<double>(figures_of(story, match.authority()).spool_bytes), early, early / 40);
  expect_to_see_the_end(story, match, crowd, 4s);
}

TEST(Spectators, SeeOnlyWhatTheirAudienceMay) {
  const tw_audience everyone{TW_SCOPE_EVERYONE, 0};
  const tw_audience team{TW_SCOPE_TEAM, 1};
  const tw_audience player{TW_SCOPE_PLAYER, 2};
  for (const tw_scope scope : {TW_SCOPE_EVERYONE, TW_SCOPE_TEAM, TW_SCOPE_PLAYER}) {
    for (const bool has_public_view : {false, true}) {
      SCOPED_TRACE(testing::Message() << "scope " << scope << ", public view " << has_public_view);
      Layout layout = region();
      layout.rules = {.view_scope = scope, .has_public_view = has_public_view};
      Story story(layout);
      Fixture& match = story.play(wired(3));
      Onlookers crowd(story, match, {3, 3});
      for (const tw_audience audience : {everyone, team, player, {TW_SCOPE_TEAM, 7}, {TW_SCOPE_PLAYER, 3}})
        crowd.add(crowd.ticket(0, audience));
      story.run_for(6s);
      for (const One& one : crowd.all) {
        const tw_audience audience = one.status().audience;
        const bool served = audience.index <= 2 && (has_public_view || audience.scope >= scope);
        EXPECT_EQ(one.closed, served ? std::nullopt : std::optional(TW_CLOSE_NO_VIEW));
        EXPECT_EQ(one.states > 0, served);
      }
      story.conclude();
    }
  }
}

TEST(Spectators, AnAlteredTicketGetsNotOneByte) {
  Story story;
  Fixture& match = story.play(wired(2));
  Onlookers crowd(story, match, {3, 3});
  const Ticket honest = crowd.ticket(30);
  const std::uint32_t serial = watch::Grant::of(honest.pass).serial;
  for (const watch::Grant wish :
       {watch::Grant{0, {}, serial}, watch::Grant{30, {TW_SCOPE_PLAYER, 0}, serial}}) {
    Ticket altered = honest;
    altered.pass = wish.pass();
    crowd.add(altered);
  }
  story.run_for(3s);
  for (const One& one : crowd.all) EXPECT_EQ(one.bytes, 0U);
  story.conclude();
}

TEST(Spectators, LargeViewsAndStatesCrossLossyLinks) {
  Layout layout = wide();
  layout.rules = {.tick_rate = 128, .ballast_bytes = 14'000};
  layout.backbone.loss_pct = 3;
  Story story(layout);
  Fixture& match = story.play(wired(2));
  Onlookers crowd(story, match, kFarAway, {.delay = 5ms, .loss_pct = 1});
  const One& one = crowd.add(crowd.ticket());
  story.run_for(5s);
  EXPECT_GT(one.states, 60U);
  expect_to_see_the_end(story, match, crowd);
}

TEST(Spectators, AreToldWhenTheGameBreaks) {
  Story story;
  MatchPlan plan = wired(2);
  plan.fails_at = 301;
  Fixture& match = story.play(plan);
  Onlookers crowd(story, match, {3, 3});
  crowd.add(crowd.ticket());
  story.run_for(5s);
  EXPECT_EQ(crowd.all[0].closed, TW_CLOSE_SAVED);
  EXPECT_GT(crowd.all[0].tick, Tick{290});
  story.conclude();
}

TEST(Spectators, AreShedForWantOfBandwidthBeforeAPlayerLosesAFrame) {
  Layout layout = region();
  layout.egress_bytes_per_s = 100'000;
  Story story(layout);
  Fixture& match = story.play(wired(3));
  Onlookers crowd(story, match, story.place_of(match.authority()));
  for (int count = 0; count < 60; ++count) crowd.add(crowd.ticket());
  for (int second = 0; second < 8; ++second) story.expect_smooth_play(*match.players[0]);

  const report::Load load = story.loads().at(match.authority());
  EXPECT_GT(load.counters.spectating.shed, 0U);
  EXPECT_GT(load.counters.spectating.spectators, 0U);
  EXPECT_EQ(load.counters.late_ticks, 0U);
  for (const One& one : crowd.all) EXPECT_LT(story.timeline.now() - one.state_at, 500ms);
  expect_to_see_the_end(story, match, crowd);
}

/// A reading of the clock stands for a step of 16 sends, so a whole round takes over 6 ms.
TEST(Spectators, ARoundOfAThousandMakesNoFrameLate) {
  Story story;
  Fixture& match = story.play(wired(3));
  const Node relay = match.authority();
  Onlookers crowd(story, match, story.place_of(relay));
  gather(story, crowd, 1000);
  story.machines[relay]->work_per_reading = 100us;
  for (int second = 0; second < 3; ++second) story.expect_smooth_play(*match.players[0]);

  const report::Load load = story.loads().at(relay);
  EXPECT_EQ(load.counters.late_ticks, 0U);
  EXPECT_EQ(load.counters.spectating.spectators, 1000U);
  EXPECT_LT(load.busy, 0.5);
  story.machines[relay]->work_per_reading = {};
  expect_to_see_the_end(story, match, crowd);
}

TEST(Spectators, AreShedForWantOfTimeAndTheMatchIsNotSlowed) {
  Story story;
  Fixture& match = story.play(wired(3));
  const Node relay = match.authority();
  Onlookers crowd(story, match, story.place_of(relay));
  gather(story, crowd, 4000);
  story.machines[relay]->work_per_reading = 300us;
  for (int second = 0; second < 4; ++second) story.expect_smooth_play(*match.players[0]);

  const report::Load load = story.loads().at(relay);
  EXPECT_EQ(match.authority(), relay);
  EXPECT_EQ(load.slowed, 0U);
  EXPECT_GT(load.counters.spectating.shed, 0U);
  story.machines[relay]->work_per_reading = {};
  expect_to_see_the_end(story, match, crowd);
}

TEST(Spectators, AreShownNothingWrongInAStorm) {
  const auto setting = [](const char* name, std::uint64_t usual) -> std::uint64_t {
    return std::getenv(name) != nullptr ? std::stoull(std::getenv(name)) : usual;
  };
  const std::uint64_t first = setting("SEED", 1);
  const std::uint64_t seeds = setting("SEEDS", 20);
  std::uint64_t states = 0;
  for (std::uint64_t seed = first; seed < first + seeds; ++seed) {
    SCOPED_TRACE(seed);
    Layout layout = region();
    layout.rules = {seed % 2 == 0 ? 60U : 20U, static_cast<tw_scope>(seed % 3)};
    Story story(layout, seed);
    Fixture& match = story.play(wired(3));
    Onlookers crowd(story, match, {20, 20},
                    {.delay = 5ms, .jitter = 20ms, .loss_pct = 5, .duplicate_pct = 5});
    for (std::uint8_t player = 0; player < 3; ++player)
      crowd.add(crowd.ticket(player, {TW_SCOPE_PLAYER, player}));
    story.run_for(1s);
    Storm storm(story);
    storm.rage_until(story.timeline.now() + 5s);
    story.run_for(5s);
    story.conclude();
    for (const One& one : crowd.all) {
      states += one.states;
      if (!match.result() || story.disk_losses > 1) continue;
      EXPECT_TRUE(story.run_until([&] { return one.closed.has_value(); }, 60s))
          << "phase " << one.status().phase << " at relay " << one.status().relay << ", tick "
          << one.tick.value;
    }
  }
  EXPECT_GT(states, seeds * 100);
}

}  // namespace
}  // namespace tw::sim
