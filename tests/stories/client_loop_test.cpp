// What the client library owes a game that polls rarely, runs late, sends nothing or waits out a takeover.
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

TEST(RarePolls, StillBringTheFinalState) {
  Stage stage;
  const MatchId match = stage.open(stage.lobby(1));
  Guest& guest = stage.guests[0];
  guest.polls = false;
  // Frames go on until the result is saved.
  for (const auto& machine : stage.machines) fault::fill_disk(stage, machine->node(), 2s);
  stage.machines[0]->ask(request::End{match}, [](const Reply& /*reply*/) {});
  stage.run_for(10s);
  guest.polls = true;
  stage.run_for(100ms);
  ASSERT_EQ(guest.closed, TW_CLOSE_SAVED);
  EXPECT_TRUE(guest.saw_final);
}

TEST(RarePolls, BringEachVerdictAfterAFrameThatReflectsIt) {
  Stage stage;
  stage.open(stage.lobby(1));
  Guest& guest = stage.guests[0];
  int verdicts = 0;
  int early = 0;
  guest.on_event = [&](const tw_event& event) {
    if (event.kind != TW_EVENT_VERDICT || event.verdict.fate != TW_FATE_APPLIED) return;
    ++verdicts;
    early += event.verdict.stamp > guest.head ? 1 : 0;
  };
  stage.run_for(1s);
  ASSERT_EQ(early, 0);
  guest.polls = false;
  stage.run_for(1s);
  guest.polls = true;
  stage.run_for(100ms);
  ASSERT_GT(verdicts, 100);
  EXPECT_EQ(early, 0);
}

TEST(RarePolls, BringASpectatorEachEventAfterAStateThatReflectsIt) {
  Stage stage;
  Viewer viewer(stage, stage.open(stage.lobby(1, {.events_per_tick = 1})));
  stage.run_for(1s);
  std::uint32_t shown = 0;
  int events = 0;
  int early = 0;
  viewer.on_event = [&](const tw_event& event) {
    if (event.kind == TW_EVENT_CONFIRMED) shown = event.confirmed.tick;
    if (event.kind != TW_EVENT_MATCH) return;
    ++events;
    early += event.match.tick > shown ? 1 : 0;
  };
  stage.run_for(1s);
  ASSERT_EQ(early, 0);
  viewer.polls = false;
  stage.run_for(1500ms);
  viewer.polls = true;
  stage.run_for(100ms);
  ASSERT_GT(events, 120);
  EXPECT_EQ(early, 0);
}

/// It is to run in a process of its own, which a crash of the client ends.
[[noreturn]] void play_by_a_clock_at(Duration offset) {
  Stage stage;
  Guest guest(stage, stage.create(stage.lobby(1)).tickets[0]);
  guest.clock_offset = offset;
  stage.run_for(2s);
  _exit(guest.applied > 60 ? 0 : 1);
}

TEST(Clocks, AGamesClockMayCountFromAnyOrigin) {
  constexpr Duration kYear = 24h * 365;
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  ASSERT_EXIT(play_by_a_clock_at(50 * kYear), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(play_by_a_clock_at(127 * kYear), testing::ExitedWithCode(0), "");
}

TEST(Clocks, TimesAreGivenBackOnTheGamesClock) {
  for (const Duration offset : {24h * 365 * 285, 24h * 365 * -285}) {
    Stage stage;
    const reply::Created created = stage.create(stage.lobby(1));
    Guest guest(stage, created.tickets[0]);
    Viewer viewer(stage, created.match);
    const auto now_ns = [&] { return (stage.timeline.now() + offset).time_since_epoch().count(); };
    guest.clock_offset = viewer.clock_offset = offset;
    guest.on_event = viewer.on_event = [&](const tw_event& event) {
      EXPECT_LE(event.arrived_ns, now_ns());
      EXPECT_GT(event.arrived_ns, now_ns() - 100'000'000);
    };
    guest.after_turn = [&] {
      EXPECT_GE(tw_client_next_call_ns(guest.client()), now_ns());
      EXPECT_LT(tw_client_next_call_ns(guest.client()), now_ns() + 1'000'000'000);
    };
    stage.run_for(3s);
    EXPECT_GT(guest.applied, 60U);
    EXPECT_GT(viewer.states, 0U);
  }
}

TEST(Predictions, OfALatePlayerHoldEveryInputOnce) {
  Stage stage;
  Guest guest(stage, stage.create(stage.lobby(1)).tickets[0], {}, 80ms);
  stage.run_for(4s);
  // Only inputs that were refused as it joined may be missing, so the shortfall never changes.
  std::set<std::uint32_t> shortfalls;
  guest.after_turn = [&] {
    const void* const view = tw_client_predict(
        guest.client(), [](void* prop, const tw_input* /*input*/) { ++static_cast<Prop*>(prop)->inputs[0]; });
    shortfalls.insert(guest.submitted - static_cast<const Prop*>(view)->inputs[0]);
  };
  guest.on_event = [](const tw_event& event) {
    EXPECT_TRUE(event.kind != TW_EVENT_VERDICT || event.verdict.fate == TW_FATE_APPLIED);
  };
  const std::uint32_t before = guest.applied;
  stage.run_for(2s);
  ASSERT_GT(guest.applied - before, 100U);
  EXPECT_THAT(shortfalls, testing::SizeIs(1));
}

TEST(Stamps, NoTickIsGivenTwiceAfterALongTakeover) {
  Stage stage;
  const MatchId match = stage.open(stage.lobby(1));
  for (const std::size_t rank : {1, 2}) fault::pause(stage, stage.seat(match, rank), 2s);
  fault::crash(stage, stage.seat(match, 0), kForGood);
  stage.run_for(6s);
  const Guest& guest = stage.guests[0];
  ASSERT_GT(guest.epoch, 1U);
  const std::set<std::uint32_t> distinct(guest.ticks_given.begin(), guest.ticks_given.end());
  EXPECT_EQ(guest.ticks_given.size(), distinct.size());
}

TEST(Silence, AnIdlePlayerHasItsFiveSecondsAcrossAHandoff) {
  Stage stage;
  const MatchId match = stage.open(stage.lobby(2));
  bool timed_out = false;
  stage.guests[0].on_event = [&](const tw_event& event) {
    timed_out |= event.kind == TW_EVENT_MATCH && event.match.kind == TW_MATCH_PLAYER_TIMED_OUT;
  };
  stage.guests[1].submits = false;
  stage.run_for(6s);
  ASSERT_FALSE(timed_out);
  stage.guests[1].runs = false;
  stage.machines[stage.seat(match, 0)]->drain();
  stage.run_for(3500ms);
  ASSERT_GT(stage.guests[0].epoch, 1U);
  EXPECT_FALSE(timed_out);
  stage.run_for(5s);
  EXPECT_TRUE(timed_out);
}

/// One of two players has been silent for 4 s.
class SilentPlayer : public testing::Test {
 protected:
  SilentPlayer() {
    stage_.guests[0].on_event = [this](const tw_event& event) {
      timed_out_ |= event.kind == TW_EVENT_MATCH && event.match.kind == TW_MATCH_PLAYER_TIMED_OUT;
    };
    stage_.guests[1].runs = false;
    stage_.run_for(4s);
  }

  void pause_relays(Duration span) {
    for (const auto& machine : stage_.machines) machine->pause(span);
    stage_.run_for(span);
  }

  Stage stage_;
  const MatchId match_ = stage_.open(stage_.lobby(2));
  bool timed_out_ = false;
};

TEST_F_OVER_SEEDS(SilentPlayer, F693IsTimedOutThoughTheRelaysPauseEveryFewSeconds) {
  for (int pauses = 0; pauses < 3; ++pauses) {
    pause_relays(1100ms);
    stage_.run_for(2500ms);
    MISSES_AT_MOST(6) EXPECT_TRUE(timed_out_);
  }
  stage_.run_for(5s);
  EXPECT_TRUE(timed_out_);
}

TEST_F(SilentPlayer, F693IsNotChargedForTheTimeThatTheRelaysSlept) {
  stage_.guests[1].runs = true;
  stage_.run_for(1s);
  stage_.guests[1].runs = false;
  for (int pauses = 0; pauses < 2; ++pauses) {
    pause_relays(3s);
    stage_.run_for(2400ms);
  }
  EXPECT_FALSE(timed_out_);
  stage_.run_for(3s);
  EXPECT_TRUE(timed_out_);
}

TEST_F(SilentPlayer, IsTimedOutAfterFiveSecondsThoughItsAuthorityDies) {
  stage_.machines[stage_.seat(match_, 0)]->crash();
  stage_.run_for(1500ms);
  KNOWN_BUG("F693") EXPECT_TRUE(timed_out_);
  stage_.run_for(1s);
  EXPECT_TRUE(timed_out_);
}

/// Over several outages, with a quarter of the inputs free to move.
std::ptrdiff_t inputs_predicted_twice(std::uint64_t seed) {
  Layout layout = prop_region();
  layout.backbone.delay = 20ms;
  Stage stage(layout, seed);
  stage.open(stage.lobby(1), {.access = {.delay = 5ms, .jitter = 10ms}});
  Guest& guest = stage.guests[0];
  // By input: the views to which it was added. The game's function takes no context.
  static std::multimap<std::uint32_t, Prop> added_to;
  added_to.clear();
  guest.after_turn = [&] {
    guest.if_late = guest.submitted % 4 == 0 ? TW_IF_LATE_MOVE : TW_IF_LATE_REFUSE;
    tw_client_predict(guest.client(), [](void* prop, const tw_input* input) {
      added_to.emplace(input->seq, *static_cast<Prop*>(prop));
    });
  };
  std::map<std::uint32_t, std::uint32_t> applied_at;
  std::map<std::uint32_t, std::uint32_t> inputs_by_tick;
  guest.on_event = [&](const tw_event& event) {
    if (event.kind == TW_EVENT_CONFIRMED)
      inputs_by_tick[event.confirmed.tick] = static_cast<const Prop*>(event.confirmed.view)->inputs[0];
    if (event.kind == TW_EVENT_VERDICT && event.verdict.fate == TW_FATE_APPLIED)
      applied_at[event.verdict.seq] = event.verdict.stamp;
  };
  // A view that proved right held every input up to its tick.
  const auto was_held = [&](const auto& added) {
    const auto& [seq, view] = added;
    return applied_at.contains(seq) && applied_at[seq] <= view.tick &&
           inputs_by_tick[view.tick] == view.inputs[0];
  };
  stage.run_for(1s);
  EXPECT_TRUE(std::ranges::none_of(added_to, was_held));
  for (Duration outage = 250ms; outage < 600ms; outage += 13ms) {
    fault::isolate(stage, guest.node(), outage);
    stage.run_for(1500ms);
  }
  return std::ranges::count_if(added_to, was_held);
}

TEST(Predictions, HoldNoInputTwiceThoughAnEarlierOneWasMoved) {
  std::ptrdiff_t twice = 0;
  for (std::uint64_t seed = 1; seed <= 30 && twice == 0; ++seed) twice = inputs_predicted_twice(seed);
  EXPECT_EQ(twice, 0);
}

TEST(AHiddenTab, ThatIsUpdatedButNotPolledForAMinuteLosesNoEvent) {
  Stage stage(region());
  stage.open(stage.lobby(2));
  Guest& guest = stage.guests[0];
  int gaps = 0;
  int events = 0;
  guest.on_event = [&](const tw_event& event) {
    gaps += event.kind == TW_EVENT_GAP ? 1 : 0;
    events += event.kind == TW_EVENT_MATCH ? 1 : 0;
  };
  stage.guests[1].on_event = [](const tw_event& event) {
    EXPECT_FALSE(event.kind == TW_EVENT_MATCH && event.match.kind == TW_MATCH_PLAYER_TIMED_OUT);
  };
  guest.polls = guest.submits = false;
  stage.run_for(1min);
  guest.polls = true;
  stage.run_for(2s);
  ASSERT_THAT(events, testing::AllOf(testing::Gt(0), testing::Lt(1000)));
  EXPECT_EQ(gaps, 0);
}

TEST(AHiddenTab, OfABusyGameHasEveryEventAndVerdictAfterItsStateAndThenTheEnd) {
  constexpr std::uint32_t kPerTick = 4;
  constexpr std::uint16_t kTicks = 3000;
  Stage stage;
  Viewer viewer(stage, stage.open(stage.lobby(1, {.over_at = kTicks, .events_per_tick = kPerTick})));
  stage.run_for(1s);
  Guest& guest = stage.guests[0];
  std::map<const Visitor*, std::uint32_t> last_tick;
  for (Visitor* const each : std::initializer_list<Visitor*>{&guest, &viewer}) {
    each->on_event = [&, each, shown = 0U, next = 0U](const tw_event& event) mutable {
      ASSERT_NE(event.kind, TW_EVENT_GAP);
      if (event.kind == TW_EVENT_FRAME) shown = event.frame.head;
      if (event.kind == TW_EVENT_CONFIRMED) {
        ASSERT_EQ(static_cast<const Prop*>(event.confirmed.view)->tick, event.confirmed.tick);
        shown = std::max(shown, event.confirmed.tick);
      }
      ASSERT_FALSE(event.kind == TW_EVENT_VERDICT &&
                   std::min<std::uint32_t>(event.verdict.stamp, kTicks) > shown);
      if (event.kind != TW_EVENT_MATCH) return;
      ASSERT_LE(event.match.tick, shown);
      ASSERT_THAT(std::exchange(next, event.match.number + 1), testing::AnyOf(0U, event.match.number));
      last_tick[each] = event.match.tick;
    };
  }
  for (const Duration hidden : {25s, 60s}) {
    guest.polls = viewer.polls = false;
    stage.run_for(hidden);
    guest.polls = viewer.polls = true;
    stage.run_for(100ms);
  }
  for (const Visitor* const each : std::initializer_list<const Visitor*>{&guest, &viewer}) {
    EXPECT_GE(last_tick[each], kTicks);
    EXPECT_TRUE(each->saw_final);
    EXPECT_EQ(each->closed, TW_CLOSE_SAVED);
  }
}

TEST(AClientThatJoinsAfterTheEnd, F310GivesNoNumberToAnInputOrACommand) {
  Stage stage;
  const reply::Created created = stage.create(stage.lobby(1));
  Guest& first = stage.guests.emplace_back(stage, created.tickets[0]);
  stage.run_for(2s);
  // The authority stays for a player who has not acknowledged the end.
  first.runs = false;
  for (const auto& machine : stage.machines) fault::fill_disk(stage, machine->node(), 2s);
  stage.machines[0]->ask(request::End{created.match}, [](const Reply& /*reply*/) {});
  stage.run_for(500ms);
  Guest& second = stage.guests.emplace_back(stage, created.tickets[0]);
  bool joined = false;
  second.on_event = [&](const tw_event& event) {
    if (event.kind != TW_EVENT_JOINED) return;
    joined = true;
    EXPECT_EQ(tw_client_submit(second.client(), event.arrived_ns, 1, "a", 1, TW_IF_LATE_MOVE, nullptr),
              TW_SUBMIT_NOT_PLAYING);
    EXPECT_EQ(tw_client_command(second.client(), "a", 1, nullptr), TW_SUBMIT_NOT_PLAYING);
  };
  stage.run_for(10s);
  EXPECT_TRUE(joined);
  EXPECT_TRUE(second.saw_final);
}

}  // namespace
}  // namespace tw::sim
