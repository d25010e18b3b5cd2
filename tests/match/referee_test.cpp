#include "match/referee.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "lab/sim/fallible_host.h"
#include "tests/base/known_bug.h"
#include "tests/match/summing_game.h"

namespace tw {
namespace {

constexpr std::int64_t kWindow = window_ticks(60);

/// Two players who joined for tick 1, an authority, and a standby that replays what it writes.
class RefereeTest : public testing::Test {
 protected:
  RefereeTest() {
    referee->join(0, ConnectionId{1});
    referee->join(1, ConnectionId{2});
  }

  Referee::Progress frame(std::uint32_t tick, bool commit = true) {
    const Referee::Progress progress = referee->advance(referee->clock().due(Tick{tick}));
    EXPECT_TRUE(standby.replay(summing::game(), progress.payload));
    referee->written(++index);
    if (commit) referee->commit_through(index);
    return progress;
  }

  void frames_through(std::uint32_t tick) {
    while (referee->ledger().head().value < tick) frame(referee->ledger().head().value + 1);
  }

  Verdict send(PlayerIndex player, std::uint32_t stamp, Duration after_due, IfLate if_late = IfLate::kRefuse,
               std::uint8_t byte = 1) {
    const InputSeq seq = referee->ledger().players()[player].next_seq;
    referee->admit(player, {Tick{stamp}, if_late, {1, {byte}}},
                   referee->clock().due(Tick{stamp}) + after_due);
    return referee->ledger().ruling(player, seq).verdict;
  }

  void succeed(Referee::Succession succession, Instant now) {
    referee.emplace(summing::game(), standby, succession, clock, now);
  }

  MatchClock clock{Instant{1h}, 60};
  WallClock calendar{.offset_ms = 1'800'000'000'000, .agreed = true};
  Replica standby{Ledger(2, 60), Bytes(sizeof(summing::State))};
  std::optional<Referee> referee{std::in_place, summing::game(), standby, Referee::Succession::kOrderly,
                                 clock,         clock.origin};
  LogIndex index;
};

TEST_F(RefereeTest, NoFrameIsFarPastAConfirmedTickThatMayBeTheLast) {
  const Gate& gate = referee->gate();
  for (std::uint32_t tick = 1; tick < 200; ++tick) {
    for (const PlayerIndex player : {PlayerIndex{0}, PlayerIndex{1}}) send(player, tick, -5ms);
    frame(tick, false);
    // Slow commits lengthen the reach, which quick ones then find.
    const std::int64_t lag = tick / 30 % 2 == 1 ? kWindow - 1 : 0;
    referee->commit_through(index - lag);
    const Gate::Mark& mark = gate.committed();
    EXPECT_TRUE(mark.sealed < mark.head ||
                gate.publishable(Tick{999}) - mark.sealed <= ticks_past_last_max(60))
        << tick;
    EXPECT_TRUE(tick % 30 < 20 || gate.publishable(Tick{tick}) == Tick{tick})
        << "Slow commits hold back " << tick;
  }
}

TEST_F(RefereeTest, TheWindowClosesAtExactly150Milliseconds) {
  frames_through(28);
  EXPECT_EQ(send(0, 20, 150ms - 1us), (Verdict{Fate::kApplied, 9}));
  EXPECT_EQ(send(1, 20, 150ms).fate, Fate::kTooLate);
  EXPECT_EQ(send(1, 20, 151ms, IfLate::kMove), (Verdict{Fate::kMoved, 10}));
  EXPECT_EQ(referee->ledger().ruling(1, InputSeq{1}).applied_at, Tick{30});
}

/// A thread that has stood still reads one socket further than the other.
TEST_F(RefereeTest, ARecordThatCallsAnInputLateShowsThatItsWindowHadEnded) {
  frames_through(20);
  ASSERT_EQ(send(0, 21, 500ms).fate, Fate::kTooLate);
  frame(21);
  EXPECT_GE(referee->lag(), kWindow);
}

TEST_F(RefereeTest, AnEmptyInputReachesTheGameAndAMissingOneDoesNot) {
  frames_through(30);
  EXPECT_EQ(summing::state_of(standby.state.state().value()).inputs, 0U);
  referee->admit(0, {Tick{31}, IfLate::kRefuse, {}}, clock.due(Tick{30}));
  frames_through(60);
  EXPECT_EQ(summing::state_of(standby.state.state().value()).inputs, 1U);
}

TEST_F(RefereeTest, ARefusedStampDoesNotCount) {
  frames_through(5);
  EXPECT_EQ(send(0, 500, -8200ms).fate, Fate::kTooFarAhead);
  EXPECT_EQ(send(0, 8, -10ms), Verdict{});
  EXPECT_EQ(send(0, 8, -9ms).fate, Fate::kOutOfOrder);
}

TEST_F(RefereeTest, AStampMayBeTwoWindowsPastTheClockOrPastASuccessorsPauseAndNoFurther) {
  const auto fate = [&](PlayerIndex player, Tick stamp, Instant arrival) {
    const InputSeq seq = referee->ledger().players()[player].next_seq;
    referee->admit(player, {stamp}, arrival);
    return referee->ledger().ruling(player, seq).verdict.fate;
  };
  const Tick head{30};
  frames_through(head.value);
  EXPECT_EQ(fate(0, head + 2 * kWindow + 1, clock.due(head)), Fate::kTooFarAhead);
  EXPECT_EQ(fate(0, head + 2 * kWindow, clock.due(head)), Fate::kApplied);

  succeed(Referee::Succession::kTakeover, clock.due(head));
  const Tick furthest = head + kOutageTicksMax + 2 * kWindow;
  EXPECT_EQ(fate(1, furthest + 1, clock.due(head)), Fate::kTooFarAhead);
  EXPECT_EQ(fate(1, furthest, clock.due(head)), Fate::kApplied);
}

TEST_F(RefereeTest, AnyNumberOfLateInputsCostOneReplay) {
  frames_through(28);
  for (std::uint32_t stamp = 1; stamp <= 28; ++stamp)
    send(0, stamp, clock.due(Tick{28}) + 1ms - clock.due(Tick{stamp}));
  EXPECT_EQ(frame(29).steps, kWindow + 1);
  EXPECT_EQ(summing::state_of(referee->view(Tick{29}, 0).value()).inputs, kWindow);
  EXPECT_EQ(frame(30).steps, 1);
}

/// Player 0 is on time, and player 1 is steadily so many milliseconds late.
class LatePlayer : public RefereeTest, public testing::WithParamInterface<int> {
 protected:
  Referee::Progress play(std::uint32_t tick) {
    send(0, tick, -1ms);
    const Duration late = GetParam() * 1ms;
    for (; clock.due(Tick{next_late}) + late <= clock.due(Tick{tick}); ++next_late)
      EXPECT_EQ(send(1, next_late, late).fate, Fate::kApplied);
    return frame(tick);
  }

  std::uint32_t next_late = 1;
};

TEST_P(LatePlayer, CostsOneLongReplayEveryFewTicks) {
  std::int64_t steps = 0;
  for (std::uint32_t tick = 1; tick <= 600; ++tick) steps += play(tick).steps;
  const std::map<int, double> steps_max{{20, 3}, {70, 3.34}, {130, 4.34}, {145, 6}, {149, 6}};
  EXPECT_LE(static_cast<double>(steps) / 600, steps_max.at(GetParam()));
  EXPECT_TRUE(standby.fit);
}

TEST_P(LatePlayer, ChangesNoTickBeforeTheWindowAndGetsNoVerdictAheadOfTheState) {
  for (std::uint32_t tick = 1; tick <= 100; ++tick) {
    play(tick);
    EXPECT_EQ(referee->gate().publishable(Tick{tick + 1}), Tick{tick + 1});
    EXPECT_GE(referee->take_correction().value_or(Tick{tick}), Tick{tick} - (kWindow + 1));
    EXPECT_GE(referee->ledger().sealed(), Tick{tick} - (kWindow + 1));
    const Gate::Mark& told = referee->gate().committed();
    EXPECT_EQ(told.next_seq[0], InputSeq{tick});
    EXPECT_EQ(summing::state_of(referee->view(Tick{tick}, 0).value()).inputs, tick + told.next_seq[1].value);
  }
}

TEST_P(LatePlayer, LosesNothingInATakeoverAtAnyTick) {
  for (std::uint32_t tick = 1; tick <= 100; ++tick) {
    play(tick);
    if (tick % 7 == 0) succeed(Referee::Succession::kTakeover, clock.due(Tick{tick}));
  }
  for (std::uint32_t tick = 101; tick <= 120; ++tick) frame(tick);
  EXPECT_TRUE(standby.fit);
  EXPECT_EQ(summing::state_of(standby.state.state().value()).inputs, 100 + next_late - 1);
}

TEST_P(LatePlayer, HasEveryVerdictSettledByItsNextJoin) {
  for (std::uint32_t tick = 1; tick <= 30; ++tick) {
    if (tick > 20) referee->join(0, ConnectionId{tick});
    play(tick);
    if (tick <= 20) continue;
    EXPECT_EQ(referee->gate().committed().next_seq[1], InputSeq{next_late - 1});
  }
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, LatePlayer, testing::Values(20, 70, 130, 145, 149));

TEST_F(RefereeTest, AStepThatFailsEndsOnAStateThatHasTheDeferredInputs) {
  frames_through(28);
  send(0, 20, 135ms);
  frame(29);
  send(0, 21, 135ms);
  frame(30);
  send(1, 31, -1ms, IfLate::kRefuse, summing::kPoison);
  frame(31);
  EXPECT_TRUE(standby.fit);
  EXPECT_EQ(standby.ledger.ending().value().final_tick, Tick{30});
  EXPECT_EQ(standby.ledger.ruling(1, InputSeq{0}).verdict.fate, Fate::kMatchOver);
  EXPECT_EQ(summing::state_of(standby.state.state().value()).inputs, 2U);
}

/// Clients predict by what a record says that its head holds.
TEST_F(RefereeTest, F1200AHeadHoldsJustTheInputsThatItsRecordCallsStepped) {
  for (std::uint32_t seed = 1; seed <= 100; ++seed) {
    std::minstd_rand random(seed);
    sim::GameProcesses processes{.may_hang = true};
    sim::FallibleHost host(processes, [] { return Instant{}; });
    standby = {Ledger(2, 60), Bytes(sizeof(summing::State))};
    referee.emplace(HostedGame(summing::game(), host), standby, Referee::Succession::kOrderly, clock,
                    clock.origin);
    referee->join(0, ConnectionId{1});
    referee->join(1, ConnectionId{2});
    const auto late_ticks = static_cast<std::uint32_t>(3 + random() % 5);
    for (std::uint32_t tick = 1; tick < 100; ++tick) {
      send(0, tick, -1ms);
      if (tick > late_ticks) send(1, tick - late_ticks, clock.due(Tick{late_ticks}) - clock.origin - 1ms);
      processes.are_slow = seed % 2 == 0 && random() % 3 == 0;
      processes.cannot_start = seed % 4 == 0 && tick % 10 == 0;
      referee->prepare(clock.due(Tick{tick}));
      host.run();
      processes.cannot_start = false;
      frame(tick);
      const Gate::Mark& told = referee->gate().newest();
      if (!referee->may_publish() || told.head != Tick{tick}) continue;
      const std::optional<ByteView> view = referee->view(told.head, 0);
      if (!view) continue;
      ASSERT_EQ(summing::state_of(*view).inputs, told.next_seq[0].value + told.next_seq[1].value)
          << "seed " << seed << ", tick " << tick;
    }
    EXPECT_GT(referee->ledger().head(), Tick{80}) << seed;
    referee.reset();
  }
}

/// A replay that is made again takes in the inputs that were deferred meanwhile.
TEST_F(RefereeTest, AStepThatFailsInASlowHostEndsOnAStateWithJustTheInputsThatWereAccepted) {
  for (std::uint32_t seed = 1; seed <= 300; ++seed) {
    std::minstd_rand random(seed);
    sim::GameProcesses processes{.may_hang = true};
    sim::FallibleHost host(processes, [] { return Instant{}; });
    standby = {Ledger(2, 60), Bytes(sizeof(summing::State))};
    referee.emplace(HostedGame(summing::game(), host), standby, Referee::Succession::kOrderly, clock,
                    clock.origin);
    referee->join(0, ConnectionId{1});
    referee->join(1, ConnectionId{2});
    const auto late_ticks = static_cast<std::uint32_t>(3 + random() % 5);
    for (std::uint32_t tick = 1; tick < 100 && !standby.ledger.outcome(); ++tick) {
      send(0, tick, -1ms, IfLate::kRefuse, tick == 30 ? summing::kPoison : 1);
      if (tick > late_ticks) send(1, tick - late_ticks, clock.due(Tick{late_ticks}) - clock.origin - 1ms);
      processes.are_slow = tick > 25 && random() % 2 == 0;
      processes.cannot_start = tick > 25 && tick < 32 && random() % 3 == 0;
      referee->prepare(clock.due(Tick{tick}));
      host.run();
      processes.cannot_start = false;
      frame(tick);
    }
    referee.reset();
    ASSERT_TRUE(standby.ledger.outcome() && standby.fit) << seed;
    std::uint32_t accepted = 0;
    for (PlayerIndex player = 0; player < 2; ++player) {
      for (InputSeq seq; seq < standby.ledger.players()[player].next_seq; ++seq)
        accepted += is_accepted(standby.ledger.ruling(player, seq).verdict.fate) ? 1 : 0;
    }
    ASSERT_EQ(summing::state_of(standby.state.state().value()).inputs, accepted) << seed;
  }
}

TEST_F(RefereeTest, F1204ASuccessorWhoseClockLagsDoesNotDateTheStart) {
  referee->date_by(calendar, clock.origin);
  frames_through(20);
  const MatchDate start = calendar.date_at(clock.origin);
  const Instant began_at = std::exchange(clock.origin, clock.origin + 3s);
  succeed(Referee::Succession::kTakeover, clock.due(Tick{21}));
  referee->date_by(calendar, began_at);
  referee->end(EndReason::kEndedByBackend);
  for (std::uint32_t tick = 21; tick < 80 && !standby.ledger.outcome(); ++tick) frame(tick);
  ASSERT_TRUE(standby.ledger.outcome());
  EXPECT_EQ(standby.ledger.begun(), start);
}

TEST_F(RefereeTest, F1204TheStartFollowsACalendarThatIsSetRight) {
  referee->date_by(calendar, clock.origin);
  for (const bool fails_over : {false, true}) {
    if (fails_over) succeed(Referee::Succession::kOrderly, clock.due(standby.ledger.head()));
    referee->date_by(calendar, clock.origin);
    frames_through(standby.ledger.head().value + 20);
    calendar.offset_ms = calendar.offset_ms.value() - 3'600'000;
    frames_through(standby.ledger.head().value + 20);
    EXPECT_EQ(standby.ledger.begun(), calendar.date_at(clock.origin));
  }
}

TEST_F(RefereeTest, F1204EvenInTheLastTick) {
  referee->date_by(calendar, clock.origin);
  frames_through(20);
  referee->end(EndReason::kEndedByBackend);
  for (std::uint32_t tick = 21; tick < 80 && !standby.ledger.outcome(); ++tick) {
    calendar.offset_ms = calendar.offset_ms.value() - 600'000;
    frame(tick);
  }
  ASSERT_TRUE(standby.ledger.outcome());
  EXPECT_EQ(standby.ledger.begun(), calendar.date_at(clock.origin));
}

TEST_F(RefereeTest, F1204ButNotADateThatSlowTrunksHeldBack) {
  const MatchDate start = calendar.date_at(clock.origin);
  referee->date_by(calendar, clock.origin);
  frames_through(20);
  calendar.offset_ms = calendar.offset_ms.value() - 4000;
  succeed(Referee::Succession::kOrderly, clock.due(Tick{20}));
  referee->date_by(calendar, clock.origin);
  frames_through(40);
  calendar.offset_ms = calendar.offset_ms.value() + 4000;
  frames_through(60);
  EXPECT_EQ(standby.ledger.begun(), start);
}

TEST_F(RefereeTest, F1223TheFounderFollowsASmallStepAtTheEnd) {
  referee->date_by(calendar, clock.origin);
  frames_through(20);
  calendar.offset_ms = calendar.offset_ms.value() + 20'000;
  referee->end(EndReason::kEndedByBackend);
  for (std::uint32_t tick = 21; tick < 80 && !standby.ledger.outcome(); ++tick) frame(tick);
  ASSERT_TRUE(standby.ledger.outcome());
  EXPECT_EQ(standby.ledger.begun(), calendar.date_at(clock.origin));
}

TEST_F(RefereeTest, F1223AStepBackInAnElectionLeavesNoStartAfterTheEnd) {
  referee->date_by(calendar, clock.origin);
  frames_through(20);
  calendar.offset_ms = calendar.offset_ms.value() - 600'000;
  succeed(Referee::Succession::kTakeover, clock.due(Tick{21}));
  referee->date_by(calendar, clock.origin);
  referee->end(EndReason::kEndedByBackend);
  for (std::uint32_t tick = 21; tick < 80 && !standby.ledger.outcome(); ++tick) frame(tick);
  ASSERT_TRUE(standby.ledger.outcome());
  EXPECT_EQ(standby.ledger.begun(), calendar.date_at(clock.origin));
}

TEST_F(RefereeTest, F1223AStepBackThatTheSuccessorHearsOfLaterIsFollowedOnce) {
  const WallClock fast = calendar;
  const WallClock right{fast.offset_ms.value() - 600'000, true};
  referee->date_by(calendar, clock.origin);
  frames_through(20);
  calendar = right;
  frames_through(40);
  calendar = fast;
  succeed(Referee::Succession::kOrderly, clock.due(Tick{40}));
  referee->date_by(calendar, clock.origin);
  frames_through(60);
  calendar = right;
  frames_through(80);
  EXPECT_EQ(standby.ledger.begun(), right.date_at(clock.origin));
}

TEST_F(RefereeTest, F1223NorDoesAStepForwardLeaveItEarly) {
  referee->date_by(calendar, clock.origin);
  frames_through(20);
  calendar.offset_ms = calendar.offset_ms.value() + 600'000;
  succeed(Referee::Succession::kTakeover, clock.due(Tick{21}));
  referee->date_by(calendar, clock.origin);
  referee->end(EndReason::kEndedByBackend);
  for (std::uint32_t tick = 21; tick < 80 && !standby.ledger.outcome(); ++tick) frame(tick);
  ASSERT_TRUE(standby.ledger.outcome());
  EXPECT_EQ(standby.ledger.begun(), calendar.date_at(clock.origin));
}

TEST_F(RefereeTest, ATickIsSealedAsSoonAsEveryPlayerHasPassedIt) {
  send(0, 1, -1ms);
  frame(1);
  EXPECT_EQ(referee->ledger().sealed(), Tick{0});
  send(1, 2, -1ms);
  frame(2);
  EXPECT_EQ(referee->ledger().sealed(), Tick{1});
  frames_through(20);
  EXPECT_EQ(referee->ledger().sealed(), Tick{20} - kWindow);
}

TEST_F(RefereeTest, TheGateHoldsAHeadWhileARecordBeforeItsWindowMayBeLost) {
  frames_through(28);
  send(0, 20, 140ms);
  frame(29, false);
  frame(30, false);
  EXPECT_EQ(referee->gate().publishable(Tick{30}), Tick{29});
  referee->commit_through(index - 1);
  EXPECT_EQ(referee->gate().publishable(Tick{30}), Tick{30});
}

TEST_F(RefereeTest, TheGateHoldsAHeadUntilTheTicksBeforeItsWindowAreClosedForGood) {
  frames_through(10);
  frame(25, false);
  EXPECT_EQ(referee->gate().publishable(Tick{25}), Tick{11});
  referee->commit_through(index);
  EXPECT_EQ(referee->gate().publishable(Tick{25}), Tick{25});
}

TEST_F(RefereeTest, TheReachFollowsTheLagOfCommits) {
  const auto play = [&](std::uint32_t through, std::int64_t lag) {
    for (std::uint32_t tick = referee->ledger().head().value + 1; tick <= through; ++tick) {
      for (PlayerIndex player = 0; player < 2; ++player) send(player, tick, -1ms);
      frame(tick, false);
      referee->commit_through(index - lag);
    }
    return referee->ledger().horizon() - referee->ledger().head();
  };
  EXPECT_EQ(play(100, 0), 6);
  EXPECT_EQ(play(105, 2), 6);
  EXPECT_EQ(play(115, 3), 8);
  EXPECT_EQ(play(130, 8), kWindow + 1);
  EXPECT_EQ(referee->gate().publishable(Tick{131}), Tick{131});
  EXPECT_EQ(play(200, 0), 6);
  EXPECT_EQ(standby.ledger.horizon(), referee->ledger().horizon());
}

TEST_F(RefereeTest, ASuccessorTakesInputsForEveryTickThatItsLogLeftOpen) {
  frames_through(30);
  const Instant now = clock.due(Tick{31});
  succeed(Referee::Succession::kTakeover, now);
  for (const std::uint32_t stamp : {21, 22}) referee->admit_kept(0, {Tick{stamp}}, now - 10ms);
  EXPECT_EQ(referee->ledger().ruling(0, InputSeq{0}).verdict.fate, Fate::kTooLate);
  EXPECT_EQ(referee->ledger().ruling(0, InputSeq{1}).applied_at, Tick{22});
}

TEST_F(RefereeTest, ASuccessorKeepsTheClockAndWaitsForAnyHeadThatCanHaveBeenPublished) {
  for (PlayerIndex player = 0; player < 2; ++player) send(player, 15, -240ms);
  frames_through(15);
  const Tick horizon = referee->gate().publishable(Tick{1000});
  ASSERT_GT(horizon, Tick{17});
  succeed(Referee::Succession::kTakeover, clock.due(Tick{17}));
  EXPECT_EQ(referee->clock().origin, clock.origin);
  frames_through(horizon.value - 1);
  EXPECT_EQ(referee->gate().publishable(horizon - 1), Tick{});
  frame(horizon.value);
  EXPECT_EQ(referee->gate().publishable(horizon), horizon);
}

TEST_F(RefereeTest, ASuccessorThatKnowsTheLastHeadWaitsForNoOther) {
  for (PlayerIndex player = 0; player < 2; ++player) send(player, 15, -240ms);
  frames_through(15);
  succeed({Tick{17}}, clock.due(Tick{16}));
  frame(16);
  EXPECT_EQ(referee->gate().publishable(Tick{16}), Tick{});
  frame(17);
  EXPECT_EQ(referee->gate().publishable(Tick{17}), Tick{17});
}

TEST_F(RefereeTest, ASuccessorEndsTheMatchBehindNoHeadThatCanHaveBeenPublished) {
  for (PlayerIndex player = 0; player < 2; ++player) send(player, 15, -240ms);
  frames_through(15);
  const Tick horizon = referee->gate().publishable(Tick{1000});
  succeed(Referee::Succession::kTakeover, clock.due(Tick{16}));
  referee->end(EndReason::kEndedByBackend);
  EXPECT_EQ(referee->ledger().ending().value().final_tick, horizon);
}

TEST_F(RefereeTest, ASeatThatSucceedsItselfStillHasTheInputsThatItNeverLogged) {
  send(1, 1, -1ms);
  frames_through(30);
  send(0, 31, -1ms);
  const std::vector<Referee::Offer> uncommitted(referee->uncommitted().begin(), referee->uncommitted().end());
  EXPECT_EQ(uncommitted.size(), 1U);
  succeed({.arrived = uncommitted}, clock.due(Tick{50}));
  frame(50);
  EXPECT_EQ(summing::state_of(standby.state.state().value()).inputs, 2U);
  EXPECT_EQ(standby.ledger.ruling(0, InputSeq{0}).applied_at, Tick{31});
}

TEST_F(RefereeTest, AHandoffKeepsTheWindow) {
  frames_through(30);
  succeed(Referee::Succession::kOrderly, clock.due(Tick{30}));
  EXPECT_EQ(send(0, 25, 90ms).fate, Fate::kApplied);
}

TEST_F(RefereeTest, AfterALongOutageTheClockSlips) {
  frames_through(30);
  succeed(Referee::Succession::kTakeover, clock.origin + 1min);
  EXPECT_LT(referee->advance(clock.origin + 1min).steps, 30 + kOpenInputsMax);
}

TEST_F(RefereeTest, TheEndIsReadFromSealedStateAndWaitsForAcceptedInputs) {
  frames_through(4);
  send(0, 5, -1ms, IfLate::kRefuse, summing::kWinningShot);
  frames_through(13);
  EXPECT_FALSE(referee->ledger().ending());
  send(1, 17, -60ms);
  frame(14);
  ASSERT_TRUE(referee->ledger().ending());
  EXPECT_EQ(send(0, 16, -1ms).fate, Fate::kApplied);
  EXPECT_EQ(send(0, 18, -20ms).fate, Fate::kMatchOver);
  for (std::uint32_t tick = 15; tick < 30; ++tick) frame(tick);
  EXPECT_EQ(standby.ledger.sealed(), Tick{17});
  EXPECT_EQ(standby.ledger.outcome(), "1");
  EXPECT_EQ(summing::state_of(standby.state.state().value()).inputs, 3U);
}

TEST_F(RefereeTest, ASuccessorWhoseGameFailsKeepsTheTicksThatItInherited) {
  frames_through(29);
  send(1, 35, -90ms, IfLate::kRefuse, summing::kPoison);
  frame(30);
  succeed(Referee::Succession::kTakeover, clock.due(Tick{31}));
  frame(40);
  EXPECT_EQ(standby.ledger.ending().value().reason, EndReason::kGameFault);
  EXPECT_EQ(standby.ledger.ending().value().final_tick, Tick{34});
  EXPECT_TRUE(standby.fit);
}

TEST_F(RefereeTest, NoInputIsOutOfOrderBehindOneThatABrokenGameNeverApplied) {
  frames_through(20);
  ASSERT_EQ(send(0, 30, -160ms), Verdict{});
  ASSERT_EQ(send(0, 21, -1ms).fate, Fate::kOutOfOrder);
  send(1, 25, -70ms, IfLate::kRefuse, summing::kPoison);
  frame(25);
  ASSERT_EQ(standby.ledger.ending().value().final_tick, Tick{24});
  for (const InputSeq seq : {InputSeq{0}, InputSeq{1}})
    EXPECT_EQ(standby.ledger.ruling(0, seq).verdict.fate, Fate::kMatchOver);
}

TEST_F(RefereeTest, AStepThatFailsEndsTheMatchWithItsInputsAndNeverReachesAStandby) {
  frames_through(20);
  send(1, 21, -1ms, IfLate::kRefuse, summing::kPoison);
  frame(21);
  EXPECT_TRUE(standby.fit);
  EXPECT_EQ(standby.ledger.ending().value().reason, EndReason::kGameFault);
  EXPECT_EQ(standby.ledger.ending().value().final_tick, Tick{20});
  EXPECT_THAT(standby.ledger.outcome().value(),
              testing::AllOf(testing::HasSubstr(R"("tick":21)"),
                             testing::HasSubstr(R"({"player":1,"seq":0,"late_ticks":0,"hex":"dd"})")));
}

TEST_F(RefereeTest, AWrongStateIsNotMadeFitByLeadingAMatchThatIsOver) {
  frames_through(12);
  summing::damage(standby);
  referee->end(EndReason::kEndedByBackend);
  for (std::uint32_t tick = 13; tick < 30; ++tick) frame(tick);
  ASSERT_TRUE(standby.ledger.outcome());
  succeed(Referee::Succession::kTakeover, clock.due(Tick{31}));
  frame(31);
  referee->copy_to(standby);
  EXPECT_FALSE(standby.fit);
}

TEST_F(RefereeTest, AStandbyWhoseStateDiffersKnowsIt) {
  frames_through(12);
  summing::damage(standby);
  frame(13);
  EXPECT_FALSE(standby.fit);
}

TEST_F(RefereeTest, AStandbyAndASnapshotAgreeWithTheAuthorityOnRandomPlay) {
  std::mt19937 dice(7);
  for (std::uint32_t tick = 1; tick < 3000; ++tick) {
    for (std::uint32_t count = dice() % 4; count > 0; --count) {
      const auto player = static_cast<PlayerIndex>(dice() % 2);
      const Ledger::Player& entrant = referee->ledger().players()[player];
      Input input{dice() % 4 == 0 ? Tick{tick} + 20 - static_cast<int>(dice() % 40) : entrant.last_stamp + 1,
                  static_cast<IfLate>(dice() % 2), entrant.last_bytes};
      if (dice() % 20 == 0) input.bytes = {static_cast<std::uint8_t>(dice() % (TW_INPUT_BYTES_MAX + 1))};
      if (input.bytes.size > 0)
        input.bytes.data[dice() % input.bytes.size] = static_cast<std::uint8_t>(dice() % 100);
      referee->admit(player, input, clock.due(Tick{tick}) - 5ms);
    }
    if (dice() % 200 == 0) referee->join(0, ConnectionId{tick});
    frame(tick);
    if (tick % 50 == 0) standby = decode<Replica>(encode(standby)).value();
  }
  Replica authority;
  referee->copy_to(authority);
  EXPECT_TRUE(standby.fit);
  EXPECT_GT(summing::state_of(standby.state.state().value()).inputs, 1000U);
  EXPECT_EQ(encode(standby), encode(authority));
}

}  // namespace
}  // namespace tw
