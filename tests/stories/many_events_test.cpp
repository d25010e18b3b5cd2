// A game may emit 32 events a tick, and whoever is present gets them all.
#include "lab/sim/onlooker.h"
#include "protocol/down.h"
#include "tests/base/known_bug.h"
#include "tests/stories/handmade.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

constexpr Quirks kBusiest{.events_per_tick = TW_EVENTS_PER_TICK_MAX, .event_bytes = TW_EVENT_BYTES_MAX};

MatchPlan one_player_on(const lab::Link& line) {
  MatchPlan plan = wired(1);
  plan.entrants[0].access = line;
  return plan;
}

void expect_every_event(Story& story, Fixture& match, std::uint32_t per_tick) {
  story.conclude();
  for (const auto& player : match.players) {
    EXPECT_EQ(player->experience().closed, TW_CLOSE_SAVED);
    EXPECT_EQ(player->experience().gaps, 0U);
    EXPECT_EQ(player->experience().game_events, per_tick * match.result().value().final_tick.value);
  }
}

TEST(ManyEvents, AllComeAtAnyRoundTripAndThroughLoss) {
  const QuirkyGame game(kBusiest);
  for (const lab::Link& line : {lab::Link{.delay = 60ms}, lab::Link{.delay = 250ms},
                                lab::Link{.delay = 75ms, .jitter = 10ms, .loss_pct = 8}}) {
    SCOPED_TRACE(to_ms(line.delay));
    Story story;
    Fixture& match = story.play(one_player_on(line));
    story.run_for(13s);
    expect_every_event(story, match, kBusiest.events_per_tick);
  }
}

TEST(ManyEvents, AllComeAtTheLowestFrameRate) {
  const QuirkyGame game(kBusiest);
  Story story;
  Fixture& match = story.play(wired(1));
  match.players[0]->set_frame_rate(1);
  story.run_for(13s);
  expect_every_event(story, match, kBusiest.events_per_tick);
}

TEST(ManyEvents, AllComeOnALineThatHasLittleRoomToSpare) {
  const QuirkyGame game({.events_per_tick = 16, .event_bytes = 32});
  Story story;
  Fixture& match = story.play(one_player_on({.delay = 40ms, .down_kbit_s = 600}));
  story.run_for(25s);
  expect_every_event(story, match, 16);
}

TEST(ManyEvents, AllComeOnALineThatTheFramesAloneWouldFill) {
  for (const auto& [per_tick, kbit_s] : {std::pair{8U, 1000.0}, {32U, 2000.0}}) {
    SCOPED_TRACE(per_tick);
    const QuirkyGame game({.events_per_tick = per_tick, .event_bytes = TW_EVENT_BYTES_MAX});
    Layout layout = region();
    layout.rules.ballast_bytes = 6000;
    Story story(layout);
    Fixture& match = story.play(one_player_on({.delay = 25ms, .down_kbit_s = kbit_s}));
    story.run_for(25s);
    expect_every_event(story, match, per_tick);
  }
}

TEST(ManyEvents, AllComeOnALineThatBuffersLessThanOneFrame) {
  const QuirkyGame game({.events_per_tick = 5, .event_bytes = TW_EVENT_BYTES_MAX});
  Layout layout = region();
  layout.rules.ballast_bytes = 6000;
  Story story(layout);
  Fixture& match = story.play(one_player_on({.delay = 25ms, .loss_pct = 3, .down_kbit_s = 400}));
  story.run_for(30s);
  EXPECT_GT(match.players[0]->experience().game_events, 0U);
  EXPECT_EQ(match.players[0]->experience().gaps, 0U);
}

TEST(ManyEvents, AllComeBesideFramesThatArePaced) {
  const QuirkyGame game({.events_per_tick = 5, .event_bytes = TW_EVENT_BYTES_MAX});
  Layout layout = region();
  layout.rules.ballast_bytes = 6000;
  Story story(layout);
  Fixture& match = story.play(one_player_on({.delay = 25ms, .loss_pct = 3, .down_kbit_s = 600}));
  story.run_for(30s);
  EXPECT_GT(match.players[0]->experience().game_events, 0U);
  EXPECT_EQ(match.players[0]->experience().gaps, 0U);
}

TEST(ManyEvents, StopNoFramesOnALineThatCannotBufferOneBatch) {
  const QuirkyGame game({.events_per_tick = 1, .event_bytes = TW_EVENT_BYTES_MAX});
  Story story;
  Fixture& match = story.play(one_player_on({.delay = 25ms, .down_kbit_s = 256, .buffer_kb = 1.6}));
  fault::isolate(story, match.players[0]->node(), 1s, fault::From::kAll, fault::Way::kInOnly);
  story.run_for(15s);
  expect_every_event(story, match, 1);
}

/// How long after the end a player closes, whose line was dark for a while early in the match.
Duration close_after_an_outage_on(const lab::Link& line) {
  const QuirkyGame game(kBusiest);
  Story story;
  Fixture& match = story.play(one_player_on(line));
  fault::isolate(story, match.players[0]->node(), 4400ms, fault::From::kAll, fault::Way::kInOnly);
  story.run_for(22s);
  match.end();
  const Instant ended_at = story.timeline.now();
  EXPECT_TRUE(story.run_until([&] { return match.players[0]->experience().closed.has_value(); }, 35s));
  EXPECT_EQ(match.players[0]->experience().gaps, 0U);
  return story.timeline.now() - ended_at;
}

TEST(ManyEvents, CatchUpAfterAnOutageOfAWideLossyLine) {
  EXPECT_LT(to_ms(close_after_an_outage_on({.delay = 50ms, .loss_pct = 10})), 2000);
  EXPECT_LT(to_ms(close_after_an_outage_on({.delay = 100ms, .loss_pct = 5})), 2000);
}

TEST(ManyEvents, CatchUpAfterAnOutageOfSuchALineWithJitter) {
  const Duration wait = close_after_an_outage_on({.delay = 100ms, .jitter = 30ms, .loss_pct = 5});
  EXPECT_LT(to_ms(wait), 2000);
}

TEST(ManyEvents, AllComeToANewcomerAfterItsFirstGap) {
  const QuirkyGame game(kBusiest);
  Story story;
  MatchPlan plan = wired(2);
  plan.entrants[1].access = {.delay = 40ms};
  plan.entrants[1].joins_after = 12s;
  Fixture& match = story.play(plan);
  story.run_for(15s);
  story.conclude();
  EXPECT_EQ(match.players[1]->experience().gaps, 1U);
}

TEST(ManyEvents, AllComeOnAPathThatCarriesTheFramesButNothingLarger) {
  const QuirkyGame game({.events_per_tick = TW_EVENTS_PER_TICK_MAX});
  Story story;
  Fixture& match = story.play(one_player_on({.delay = 30ms}));
  match.players[0]->set_frame_rate(20);
  story.run_for(1s);
  fault::degrade(story, match.players[0]->node(), {.mtu = 576}, 15s);
  story.run_for(14s);
  expect_every_event(story, match, TW_EVENTS_PER_TICK_MAX);
}

TEST(ManyEvents, AreKeptByEverySeatForAPlayerWhoHasNotTimedOut) {
  const QuirkyGame game(kBusiest);
  Story story;
  Fixture& match = story.play(wired(2));
  fault::isolate(story, match.players[1]->node(), 2500ms);
  story.run_for(2s);
  fault::crash(story, match.authority(), 3s);
  story.run_for(4s);
  expect_every_event(story, match, kBusiest.events_per_tick);
}

TEST(ManyEvents, AllComeToASpectator) {
  const QuirkyGame game({.events_per_tick = TW_EVENTS_PER_TICK_MAX, .event_bytes = 16});
  Story story;
  Fixture& match = story.play(wired(1));
  Onlookers crowd(story, match, {}, {.delay = 50ms});
  const Onlookers::One& one = crowd.add(crowd.ticket());
  story.run_for(3s);
  const std::uint32_t gaps_for_coming_late = one.gaps;
  story.run_for(15s);
  match.end();
  EXPECT_TRUE(story.run_until([&] { return one.closed.has_value(); }, 3s));
  EXPECT_EQ(one.gaps, gaps_for_coming_late);
  story.conclude();
}

/// No other relay shows the match, and a seat's own ledger has only the last half second's events.
TEST(ManyEvents, AllComeToASpectatorWhoseRelayDies) {
  const QuirkyGame game({.events_per_tick = TW_EVENTS_PER_TICK_MAX, .event_bytes = 16});
  for (Node relay = 0; relay < 5; ++relay) {
    SCOPED_TRACE(relay);
    Story story;
    Fixture& match = story.play(wired(1));
    Onlookers crowd(story, match, story.place_of(relay));
    const Onlookers::One& one = crowd.add(crowd.ticket());
    story.run_for(3s + relay * 400ms);
    const std::uint32_t gaps_for_coming_late = one.gaps;
    fault::crash(story, one.relay(), 5s);
    fault::isolate(story, crowd.node(), 3s);
    story.run_for(6s);
    match.end();
    EXPECT_TRUE(story.run_until([&] { return one.closed.has_value(); }, 3s));
    EXPECT_EQ(one.gaps, gaps_for_coming_late);
    story.conclude();
  }
}

/// For its next state, in a game whose steps take 3 ms.
std::int64_t wait_of_a_spectator_whose_relay_dies_ms(const Quirks& quirks, const Layout& layout = region(),
                                                     const Visitor::Line& line = {}, std::uint64_t seed = 1) {
  const QuirkyGame game(quirks);
  Stage stage(layout, seed);
  for (const auto& machine : stage.machines) machine->step_cost = 3ms;
  Viewer viewer(stage, stage.open(stage.lobby(1)), line);
  stage.run_for(13s);
  viewer.on_event = [](const tw_event& event) { EXPECT_NE(event.kind, TW_EVENT_GAP); };
  viewer.forget_waits();
  fault::crash(stage, viewer.relay(), kForGood);
  stage.run_for(12s);
  return to_ms(viewer.longest_wait());
}

TEST(ManyEvents, KeepNoSpectatorWaitingForAReplay) {
  EXPECT_LT(wait_of_a_spectator_whose_relay_dies_ms({.events_per_tick = 4, .event_bytes = 64}), 2600);
  const std::int64_t in_the_busiest_game = wait_of_a_spectator_whose_relay_dies_ms(kBusiest);
  KNOWN_BUG("F206") EXPECT_LT(in_the_busiest_game, 2600);
}

TEST(ManyEvents, KeepNoSpectatorWaitingForAKeyToCrossLossyTrunks) {
  constexpr Quirks kBusy{.events_per_tick = 6, .event_bytes = 64};
  Layout layout = region();
  const Visitor::Line far_from_the_seats{.place = {60, 0}};
  layout.sites[3].place = {60, 0};
  layout.sites[4].place = {64, 0};
  EXPECT_LT(wait_of_a_spectator_whose_relay_dies_ms(kBusy, layout, far_from_the_seats), 2600);
  layout.backbone.loss_pct = 10;
  std::int64_t wait_ms = 0;
  for (std::uint64_t seed = 1; seed <= 16 && wait_ms < 2600; ++seed)
    wait_ms = wait_of_a_spectator_whose_relay_dies_ms(kBusy, layout, far_from_the_seats, seed);
  KNOWN_BUG("F229") EXPECT_LT(wait_ms, 2600);
}

/// It speaks as the libraries up to 0.4 do: it takes events from frames alone, and acknowledges them late.
TEST(ManyEvents, AllComeInFramesToAClientThatKnowsNoOtherWay) {
  const QuirkyGame game({.events_per_tick = 6});
  Story story;
  MatchPlan plan = wired(2);
  plan.entrants[1].joins_after = 1h;
  Fixture& match = story.play(plan);
  Handmade client(story, match, 1, match.authority());
  client.greet(1);
  client.say(encode(up::Message{up::Join{}}));
  story.run_for(100ms);

  up::Inputs newest{.primary = true};
  Tick confirmed;
  std::uint32_t gaps = 0;
  Assembler pieces;
  client.on_message = [&](const down::Message& datagram) {
    std::optional<down::Message> message = datagram;
    if (const auto* const piece = std::get_if<Piece>(&datagram)) {
      const std::optional<ByteView> whole = pieces.add(*piece);
      message = whole ? decode<down::Message>(*whole) : std::nullopt;
    }
    const auto* const frame = message ? std::get_if<down::Frame>(&*message) : nullptr;
    if (frame == nullptr) return;
    newest.epoch = frame->body.epoch;
    newest.frame = frame->body.number;
    confirmed = frame->body.confirmed;
    if (!frame->tail.events) return;
    gaps += frame->tail.events->begin > newest.next_event ? 1 : 0;
    newest.next_event = std::max(newest.next_event, frame->tail.events->end);
  };
  std::deque<up::Inputs> on_their_way(12, newest);
  for (int step = 0; step < 1000; ++step, on_their_way.pop_front()) {
    on_their_way.push_back(newest);
    client.say(encode(up::Message{on_their_way.front()}));
    story.run_for(10ms);
  }
  EXPECT_EQ(gaps, 0U);
  EXPECT_GT(confirmed.value, 600U);
  EXPECT_GT(newest.next_event.value, 6 * (confirmed.value - 20));
}

}  // namespace
}  // namespace tw::sim
