// Events for clients that are far away, on paths that drop large datagrams or reorder many.
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

/// The client misses 2 s across the end. So every batch is a full one, and only the stream's probes arrive.
void expect_the_end_from_afar(bool watches, const lab::Link& line) {
  SCOPED_TRACE(testing::Message() << to_ms(line.delay) << " ms each way, " << line.mtu << " bytes");
  const QuirkyGame game({.events_per_tick = 2, .event_bytes = TW_EVENT_BYTES_MAX});
  Stage stage(region());
  const reply::Created created = stage.create(stage.lobby(1));
  Guest guest(stage, created.tickets[0], watches ? Visitor::Line{} : Visitor::Line{.access = line});
  std::optional<Viewer> viewer;
  if (watches) viewer.emplace(stage, created.match, Visitor::Line{.access = line});
  Visitor& visitor = viewer ? static_cast<Visitor&>(*viewer) : guest;
  bool has_events = false;
  visitor.on_event = [&](const tw_event& event) {
    EXPECT_FALSE(has_events && event.kind == TW_EVENT_GAP);
    has_events = has_events || event.kind == TW_EVENT_MATCH;
  };
  stage.run_for(5s);
  fault::isolate(stage, visitor.node(), 2s);
  stage.run_for(1500ms);
  ASSERT_TRUE(stage.saves(0, created.match));
  EXPECT_TRUE(stage.run_until([&] { return visitor.closed == TW_CLOSE_SAVED; }, 12s));
  EXPECT_TRUE(has_events);
}

TEST(FarEvents, F1260ReachASpectatorWhosePathDropsFullBatches) {
  for (const Duration delay : {200ms, 300ms, 500ms}) {
    expect_the_end_from_afar(true, {.delay = delay, .mtu = 588});
    expect_the_end_from_afar(true, {.delay = delay, .mtu = 928});
  }
}

TEST(FarEvents, F1260ReachAPlayerWhosePathDropsFullBatches) {
  expect_the_end_from_afar(false, {.delay = 500ms, .mtu = 928});
}

/// Of six players who join late, how many have a gap after their first event. All must catch up.
int far_latecomers_with_gaps(std::uint32_t events_per_tick, Duration late_by, Duration delay) {
  const QuirkyGame game({.events_per_tick = events_per_tick, .event_bytes = 40});
  int with_gaps = 0;
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Stage stage(region(), seed);
    const reply::Created created = stage.create(stage.lobby(2));
    const Guest first(stage, created.tickets[0]);
    stage.run_for(late_by);
    Guest late(stage, created.tickets[1], {.access = {.delay = delay, .loss_pct = 5, .mtu = 588}});
    std::uint32_t newest = 0;
    bool has_gap = false;
    late.on_event = [&](const tw_event& event) {
      has_gap = has_gap || (newest != 0 && event.kind == TW_EVENT_GAP);
      if (event.kind == TW_EVENT_MATCH) newest = event.match.tick;
    };
    stage.run_for(20s);
    EXPECT_NE(newest, 0U) << seed;
    EXPECT_TRUE(stage.run_until([&] { return newest + 8 * 60 > first.head; }, 60s)) << seed;
    with_gaps += has_gap ? 1 : 0;
  }
  return with_gaps;
}

TEST(FarEvents, F1263ReachAPlayerWhoJoinsABusyGameLateFromVeryFar) {
  EXPECT_EQ(far_latecomers_with_gaps(8, 3s, 550ms), 0);
}

TEST(FarEvents, F1263LikewiseInAGameThatHasFewerThanAreKeptForAll) {
  EXPECT_EQ(far_latecomers_with_gaps(1, 12s, 550ms), 0);
}

TEST_OVER_SEEDS(FarEvents, F1262LeaveASpectatorItsStatesOnAWideLineWithJitterAndLoss) {
  for (const double loss_pct : {0.0, 20.0}) {
    const QuirkyGame game({.events_per_tick = 4, .event_bytes = 12});
    Layout layout = region();
    layout.rules.ballast_bytes = 1500;
    Stage stage(layout);
    Viewer viewer(stage, stage.open(stage.lobby(1)),
                  {.access = {.delay = 100ms, .jitter = 150ms, .loss_pct = loss_pct}});
    stage.run_for(30s);
    KNOWN_BUG_ON_SOME_SEED("F1262") EXPECT_GT(viewer.states, 10U * 30) << loss_pct;
  }
}

}  // namespace
}  // namespace tw::sim
