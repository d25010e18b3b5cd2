// What players' inputs meet just after their match's clock has slipped.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

TEST(Slips, ASuccessorDoesNotTakeAHeadThatWaitedForMemoryForTheClock) {
  int takeovers = 0;
  for (Duration cut = 550ms; cut <= 1200ms; cut += 50ms) {
    SCOPED_TRACE(to_ms(cut));
    Layout layout = prop_region({.state_bytes = TW_UNMARKED_STATE_BYTES_MAX}, 3);
    layout.sites = {{{0, 0}}, {{70, 0}}, {{35, 60}}};
    Stage stage(layout);
    stage.open(stage.lobby(1));
    int too_far_ahead = 0;
    stage.guests[0].on_event = [&](const tw_event& event) {
      too_far_ahead += event.kind == TW_EVENT_VERDICT && event.verdict.fate == TW_FATE_TOO_FAR_AHEAD ? 1 : 0;
    };
    for (Node relay = 0; relay < 3; ++relay) fault::isolate(stage, relay, cut, fault::From::kRelays);
    stage.run_for(cut + 1500ms);
    EXPECT_EQ(too_far_ahead, 0);
    takeovers += stage.guests[0].epoch > 1 ? 1 : 0;
    stage.guests[0].on_event = nullptr;
  }
  EXPECT_GT(takeovers, 0);
}

TEST(Slips, APlayerWhoHasJustJoinedIsGivenNoTickFarAheadOfTheMatch) {
  for (Duration pause = 2600ms; pause < 2700ms; pause += 10ms) {
    SCOPED_TRACE(to_ms(pause));
    Stage stage(prop_region({}, 2));
    const reply::Created created = stage.create(stage.lobby(1));
    const Guest guest(stage, created.tickets[0]);
    stage.run_for(500ms);
    fault::pause(stage, stage.seat(created.match, 1), pause);
    std::int64_t furthest = 0;
    for (Duration run{}; run < pause + 1s; run += 10ms) {
      stage.run_for(10ms);
      furthest = std::max(furthest, std::int64_t{guest.ticks_given.back()} - guest.head);
    }
    EXPECT_LE(furthest, kOpenInputsMax + 4);
  }
}

void join_during_a_standstill(Duration earliest, Duration latest, Duration step, std::uint64_t seed = 1) {
  for (Duration joins = earliest; joins <= latest; joins += step) {
    SCOPED_TRACE(to_ms(joins));
    Stage stage(prop_region({}, 2), seed);
    const reply::Created created = stage.create(stage.lobby(2));
    const Guest first(stage, created.tickets[0]);
    stage.run_for(1s);
    fault::pause(stage, stage.seat(created.match, 1), 3s);
    stage.run_for(joins);
    Guest joiner(stage, created.tickets[1]);
    int too_far_ahead = 0;
    joiner.on_event = [&](const tw_event& event) {
      too_far_ahead += event.kind == TW_EVENT_VERDICT && event.verdict.fate == TW_FATE_TOO_FAR_AHEAD ? 1 : 0;
    };
    stage.run_for(4s);
    EXPECT_EQ(too_far_ahead, 0);
    EXPECT_GT(joiner.applied, 100U);
  }
}

TEST(Slips, APlayerWhoJoinsAsAMatchComesOutOfAStandstillIsNotTooFarAhead) {
  join_during_a_standstill(1500ms, 3100ms, 100ms);
}

TEST(Slips, APlayerWhoseFirstGreetingSatOutAStandstillIsNotTooFarAhead) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    join_during_a_standstill(2660ms, 2700ms, 20ms, seed);
  }
}

TEST(Slips, F326NorIsOneWhoseJoinThenSatOutAnother) {
  for (Duration first = 300ms; first <= 340ms; first += 10ms) {
    SCOPED_TRACE(to_ms(first));
    Stage stage(prop_region({}, 2));
    const reply::Created created = stage.create(stage.lobby(2));
    const Guest other(stage, created.tickets[0]);
    stage.run_for(1s);
    const Node standby = stage.seat(created.match, 1);
    fault::pause(stage, stage.seat(created.match, 0), first);
    fault::pause(stage, standby, first + 400ms);
    Guest joiner(stage, created.tickets[1]);
    int too_far_ahead = 0;
    joiner.on_event = [&](const tw_event& event) {
      too_far_ahead += event.kind == TW_EVENT_VERDICT && event.verdict.fate == TW_FATE_TOO_FAR_AHEAD ? 1 : 0;
    };
    stage.run_for(3s);
    EXPECT_EQ(too_far_ahead, 0);
    EXPECT_GT(joiner.applied, 100U);
  }
}

// The join is answered as the authority wakes, before its clock has slipped.
TEST(Slips, APlayerWhoseJoinSatOutTheAuthoritysPauseIsNotLeftWithoutTicks) {
  for (Duration joined = 0ms; joined <= 60ms; joined += 4ms) {
    SCOPED_TRACE(to_ms(joined));
    Stage stage(prop_region({}, 2));
    const reply::Created created = stage.create(stage.lobby(2));
    const Guest first(stage, created.tickets[0]);
    stage.run_for(500ms);
    const Guest joiner(stage, created.tickets[1]);
    stage.run_for(joined);
    fault::pause(stage, stage.seat(created.match, 0), 4s);
    stage.run_for(5500ms);
    const std::uint32_t before = joiner.applied;
    stage.run_for(500ms);
    EXPECT_GE(joiner.applied - before, 25U);
  }
}

TEST(Slips, APlayerWhoJoinsAsAMatchFallsIntoAStandstillIsNotTooFarAhead) {
  for (Duration joined = 0ms; joined <= 120ms; joined += 10ms) {
    SCOPED_TRACE(to_ms(joined));
    Stage stage(prop_region({}, 2));
    const reply::Created created = stage.create(stage.lobby(2));
    const Guest first(stage, created.tickets[0]);
    stage.run_for(1s);
    Guest joiner(stage, created.tickets[1]);
    int too_far_ahead = 0;
    joiner.on_event = [&](const tw_event& event) {
      too_far_ahead += event.kind == TW_EVENT_VERDICT && event.verdict.fate == TW_FATE_TOO_FAR_AHEAD ? 1 : 0;
    };
    stage.run_for(joined);
    fault::pause(stage, stage.seat(created.match, 1), 2500ms);
    stage.run_for(5s);
    EXPECT_EQ(too_far_ahead, 0);
    EXPECT_GT(joiner.applied, 100U);
  }
}

}  // namespace
}  // namespace tw::sim
