// Relays' clocks may differ in rate by 3%. A successor must not make up for that at once.
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

/// The parameter is what the authority's clock gains on the others', in parts per million.
class ClockRates : public testing::TestWithParam<std::int64_t> {
 protected:
  ClockRates() { fault::slew(story, match.authority(), GetParam(), kForGood); }

  void expect_a_successor_that_refuses_nothing() {
    const Player::Experience since = story.during(2s, *match.players[0]);
    EXPECT_NE(match.authority(), first);
    EXPECT_EQ(since.on_tick, since.verdicts);
    EXPECT_GT(since.verdicts, 100U);
  }

  Story story{{.sites = {{{0, 0}}, {{8, 0}}, {{0, 10}}}}};
  Fixture& match = story.play(wired(2));
  Node first = match.authority();
};

TEST_P(ClockRates, CostAHandoffNoInput) {
  story.run_for(20s);
  fault::drain(story, first, kForGood);
  expect_a_successor_that_refuses_nothing();
}

TEST_P(ClockRates, CostATakeoverNoInput) {
  story.run_for(20s);
  fault::crash(story, first, kForGood);
  expect_a_successor_that_refuses_nothing();
}

TEST_P(ClockRates, AreAllowedForByAnHeirThatHasLongHeardNothing) {
  fault::isolate(story, node_of(match.roll().newest().seats[1]), 2s, fault::From::kRelays);
  story.run_for(1999ms);
  fault::isolate(story, first, kForGood);
  story.run_for(3s);
  EXPECT_NE(match.authority(), first);
}

INSTANTIATE_TEST_SUITE_P(, ClockRates, testing::Values(-kSlewPpmMax, kSlewPpmMax));

TEST(AClockThatHasJumped, F652IsSoonNoLongerAheadOfItsAuthoritys) {
  Story story({.sites = {{{0, 0}}, {{8, 0}}, {{0, 10}}}});
  Fixture& match = story.play(wired(2));
  const Node first = match.authority();
  for (Node relay = 0; relay < 3; ++relay) {
    if (relay != first) fault::jump_clock(story, relay, 500ms);
  }
  story.run_for(1s);
  ASSERT_EQ(match.authority(), first);
  fault::drain(story, first, kForGood);
  const Player::Experience since = story.during(2s, *match.players[0]);
  EXPECT_NE(match.authority(), first);
  EXPECT_EQ(since.on_tick, since.verdicts);
  EXPECT_GT(since.verdicts, 100U);
}

/// The relay cannot tell that from a pause of its machine, in which they would not have arrived.
TEST(AClockThatHasJumped, F653AtTheAuthorityCostsNoInputItsTick) {
  for (const Duration leap : {70ms, 120ms, 200ms, 500ms, 900ms, 3000ms}) {
    SCOPED_TRACE(to_ms(leap));
    Story story({.sites = {{{0, 0}}, {{8, 0}}, {{0, 10}}}});
    MatchPlan plan = wired(2);
    plan.entrants[0].habits.late_by = 100ms;
    Fixture& match = story.play(plan);
    fault::jump_clock(story, match.authority(), leap);
    const Player::Experience since = story.during(2s, *match.players[0]);
    EXPECT_GT(since.verdicts, 100U);
    EXPECT_EQ(since.on_tick, since.verdicts);
  }
}

TEST(AClockThatHasJumped, F653ByLittleCostsNoInputItsTick) {
  Stage stage(prop_region({}, 3));
  const reply::Created created = stage.create(stage.lobby(1));
  Guest& guest = stage.guests.emplace_back(stage, created.tickets[0], Visitor::Line{}, 140ms);
  int late = 0;
  guest.on_event = [&](const tw_event& event) {
    if (event.kind == TW_EVENT_VERDICT && event.verdict.fate == TW_FATE_TOO_LATE) ++late;
  };
  stage.run_for(3s);
  const int refused_at_first = std::exchange(late, 0);
  stage.run_for(3s);
  ASSERT_GT(guest.applied, 100U);
  ASSERT_EQ(late, 0);
  fault::jump_clock(stage, stage.seat(created.match, 0), 33ms);
  stage.run_for(1s);
  KNOWN_BUG("F653") EXPECT_EQ(late, 0);

  // It ends once the client has followed the clock, and every input has had its verdict.
  stage.run_for(1s);
  const int until_then = late;
  stage.run_for(3s);
  EXPECT_EQ(late, until_then);
  guest.submits = false;
  stage.run_for(1s);
  EXPECT_EQ(guest.applied + late, guest.submitted - refused_at_first);
}

TEST(TrueClocks, ASlipMakesNoInputThatCameBeforeItLessLate) {
  const auto reading = [](Instant origin, Instant at) {
    return TrueClocks::Reading{.kept = {.clock = {origin, 50}}, .at = at};
  };
  TrueClocks clocks;
  clocks.note(reading(Instant{}, Instant{}));
  clocks.note(reading(Instant{20ms}, Instant{1180ms}));
  EXPECT_EQ(clocks.lateness({}, Tick{50}, Instant{1167ms}), 167ms);
  EXPECT_EQ(clocks.lateness({}, Tick{50}, Instant{1190ms}), 170ms);
}

}  // namespace
}  // namespace tw::sim
