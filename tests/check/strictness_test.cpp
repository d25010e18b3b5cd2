// The checker holds a trial to the whole window, and each player to the second.
#include <gmock/gmock.h>

#include "lab/check/clocks.h"
#include "lab/check/rules.h"
#include "lab/sim/witness/witness.h"
#include "tests/base/known_bug.h"

namespace tw::check {
namespace {

using namespace history;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint32_t kFinalTick = 400;
constexpr std::uint32_t kRefusedTick = 100;

Instant due_time(std::uint32_t tick) {
  return Instant{1s + Duration{1s} * tick / 60};
}

/// What befalls one of two players, each of whom sends an input for every tick.
struct Lot {
  std::optional<Duration> refused_after{};  ///< The input for `refused_tick` came so late, and was refused.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> silences{};  ///< Between these ticks it hears nothing.
  std::uint32_t ticks_to_confirm = 2;
  /// The refused input went by another relay, so only the deliveries of others are known.
  bool relayed = false;
  bool untimed = false;                    ///< As in a fleet, nobody knows when its datagrams arrive.
  std::optional<Duration> closes_after{};  ///< The last tick that it hears of is a broken game's final one.
  Duration held{};                         ///< Every frame comes this long after its tick was due.
  std::uint32_t refused_tick = kRefusedTick;
};

class Strictness : public testing::Test {
 protected:
  void play(PlayerIndex player, const Lot& lot) {
    Diary& diary = match_.diaries.emplace_back(player);
    diary.write(due_time(0), Joined{});
    if (lot.untimed) diary.write(due_time(0), Untimed{});
    InputSeq judged;
    for (std::uint32_t now = 1; now <= kFinalTick; ++now) {
      const InputSeq seq{now - 1};
      diary.write(due_time(now), Submitted{seq, {{now}}});
      if (now == lot.refused_tick && lot.refused_after && !lot.untimed && !lot.relayed)
        diary.write(due_time(now) + *lot.refused_after, Delivered{seq});
      if (now == lot.refused_tick + 60 && lot.relayed) diary.write(due_time(now), Delivered{seq});
      const auto is_silent = [&](const auto& span) { return span.first < now && now < span.second; };
      if (std::ranges::any_of(lot.silences, is_silent)) continue;
      diary.write(due_time(now) + lot.held, Provisional{{1}, {now}});
      if (now <= lot.ticks_to_confirm) continue;
      diary.write(due_time(now) + lot.held, Confirmed{{now - lot.ticks_to_confirm}});
      for (; judged.value < now - lot.ticks_to_confirm; ++judged) {
        const bool refused = lot.refused_after && judged.value + 1 == lot.refused_tick;
        diary.write(due_time(now) + lot.held,
                    Judged{judged, refused ? Verdict{Fate::kTooLate, 10} : Verdict{Fate::kApplied}});
      }
    }
    if (lot.closes_after) {
      diary.write(due_time(kFinalTick) + *lot.closes_after,
                  down::Closed::saved(EndReason::kGameFault, Tick{kFinalTick - lot.ticks_to_confirm}, "{}"));
    }
  }

  std::vector<std::string> complaints(const Lot& lot) {
    match_.diaries.clear();
    play(0, {.ticks_to_confirm = lot.ticks_to_confirm, .held = lot.held});
    play(1, lot);
    return complaints();
  }

  /// Of the diaries as they stand.
  std::vector<std::string> complaints() {
    Notebook notebook(match_.match);
    const Facts facts = gather_facts(match_, *game_, notebook);
    check_window(facts, notebook);
    check_round_trips(facts, notebook);
    check_resuming(facts, notebook);
    unsettled_ = notebook.findings.unchecked.resumptions;
    std::vector<std::string> all;
    for (const Violation& violation : notebook.findings.violations) all.push_back(violation.evidence);
    return all;
  }

  void fail_authority_at(std::uint32_t tick) {
    match_.troubles = {{due_time(tick), due_time(tick) + 2s, true}};
  }

  std::shared_ptr<const Game> game_ = sim::make_witness_game({});
  MatchHistory match_{.setup = {7, sim::witness_setup({}), {2, GameSetup::Player{}}}};
  std::uint64_t unsettled_ = 0;
};

TEST_F(Strictness, TheWindowIsJudgedToWithinFiveMilliseconds) {
  EXPECT_THAT(complaints({.refused_after = 144ms}), ElementsAre(HasSubstr("seq 99 was delivered")));
  EXPECT_THAT(complaints({.refused_after = 146ms}), IsEmpty());
}

TEST_F(Strictness, FramesThatTheGateHeldDoNotMoveTheWindow) {
  for (const Duration held : {0ms, 40ms, 275ms}) {
    EXPECT_THAT(complaints({.refused_after = 144ms, .ticks_to_confirm = 10, .held = held}),
                testing::SizeIs(1));
    EXPECT_THAT(complaints({.refused_after = 146ms, .ticks_to_confirm = 10, .held = held}), IsEmpty());
  }
}

/// Epoch 2 stands for half a second at tick 20, before its first frame.
TEST_F(Strictness, ASlipMakesNoEarlierInputTimely) {
  Diary& diary = match_.diaries.emplace_back(0);
  diary.write(due_time(0), Joined{});
  diary.write(due_time(0), Provisional{{1}, {1}});
  diary.write(due_time(4), Submitted{{0}, {{5}}});
  for (std::uint32_t head = 20; head < 100; ++head) {
    diary.write(due_time(head) + 500ms, Provisional{{2}, {head}});
    diary.write(due_time(head) + 500ms, Confirmed{{head - 1}});
    if (head == 20) diary.write(due_time(head) + 500ms, Judged{{0}, {Fate::kTooLate, 12}});
  }
  Notebook notebook(match_.match);
  const MatchClocks clocks(gather_facts(match_, *game_, notebook));
  EXPECT_LE(clocks.earliest_due(Epoch{2}, Tick{5}).value_or(kLongAgo), due_time(5));
  EXPECT_GE(clocks.earliest_due(Epoch{2}, Tick{60}), due_time(60) + 500ms - kClockSlack - 1us);
}

TEST_F(Strictness, TheWindowIsJudgedJustAfterAFailure) {
  fail_authority_at(kRefusedTick - 30);
  EXPECT_THAT(complaints({.refused_after = 50ms}), ElementsAre(HasSubstr("seq 99 was delivered")));
}

TEST_F(Strictness, OneServedPlayerDoesNotMeetTheSecondForAnother) {
  fail_authority_at(200);
  EXPECT_THAT(complaints({.silences = {{200, 259}}}), IsEmpty());
  EXPECT_THAT(complaints({.silences = {{200, 261}}}),
              ElementsAre(HasSubstr("player 1 got no confirmed tick for 1016 ms")));
  EXPECT_THAT(complaints({.silences = {{200, kFinalTick + 1}}}),
              ElementsAre(HasSubstr("player 1 got no confirmed tick again")));
}

TEST_F(Strictness, NoTickIsOwedAfterTheFinalOne) {
  fail_authority_at(kFinalTick - 10);
  EXPECT_THAT(complaints({.closes_after = 2s}), IsEmpty());
  EXPECT_THAT(complaints({.silences = {{kFinalTick - 10, kFinalTick + 1}}, .closes_after = 2s}),
              ElementsAre(HasSubstr("player 1 got no confirmed tick")));
}

TEST_F(Strictness, OnlyVerdictsThatCameWithALoneFinalStateBelongToNoFrame) {
  const auto with_final_state_after = [&](Duration state_after, EndReason reason,
                                          std::optional<Duration> frame_after = {}) {
    match_.diaries.clear();
    play(0, {});
    Diary& diary = match_.diaries.back();
    const Instant last_frame = due_time(kFinalTick);
    const InputSeq seq{kFinalTick - 2};
    diary.write(last_frame, Delivered{seq});
    diary.write(last_frame + state_after, Confirmed{{kFinalTick}});
    diary.write(last_frame + 200ms, Judged{seq, {Fate::kTooLate, 10}});
    if (frame_after) diary.write(last_frame + *frame_after, Provisional{{2}, {kFinalTick}});
    diary.write(last_frame + 300ms, down::Closed::saved(reason, Tick{kFinalTick}, "{}"));
    return complaints();
  };
  for (const EndReason reason : {EndReason::kGameFault, EndReason::kFinished}) {
    EXPECT_THAT(with_final_state_after(0ms, reason), ElementsAre(HasSubstr("seq 398 was delivered")));
    EXPECT_THAT(with_final_state_after(100ms, reason), ElementsAre(HasSubstr("seq 398 was delivered")));
    EXPECT_THAT(with_final_state_after(200ms, reason), IsEmpty());
    // A successor's frames may yet follow that state.
    EXPECT_THAT(with_final_state_after(200ms, reason, 250ms), IsEmpty());
    EXPECT_THAT(with_final_state_after(200ms, reason, 200ms),
                ElementsAre(HasSubstr("seq 398 was delivered")));
    EXPECT_THAT(with_final_state_after(100ms, reason, 250ms),
                ElementsAre(HasSubstr("seq 398 was delivered")));
  }
}

TEST_F(Strictness, ARefusalThatComesBackInsideTheWindowIsWrongWheneverItsInputArrived) {
  match_.troubles = {{due_time(0), due_time(kFinalTick)}};
  EXPECT_THAT(complaints({.refused_after = 0ms, .ticks_to_confirm = 8, .untimed = true}),
              ElementsAre(HasSubstr("seq 99 was called late")));
  EXPECT_THAT(complaints({.refused_after = 0ms, .ticks_to_confirm = 9, .untimed = true}), IsEmpty());
}

TEST_F(Strictness, SoIsOneThatComesBackFromAnotherRelay) {
  EXPECT_THAT(complaints({.refused_after = 0ms, .ticks_to_confirm = 8, .relayed = true}),
              ElementsAre(HasSubstr("seq 99 was called late")));
  EXPECT_THAT(complaints({.refused_after = 0ms, .ticks_to_confirm = 9, .relayed = true}), IsEmpty());
}

/// Each input arrives as its tick is due, and is refused. Its verdict takes 150 ms to come back.
TEST_F(Strictness, ARefusalOfAnInputThatWasOnTimeIsWrongHoweverLongItsVerdictTakes) {
  const auto by_another_relay = complaints({.refused_after = 0ms, .ticks_to_confirm = 9, .relayed = true});
  KNOWN_BUG("W3") EXPECT_THAT(by_another_relay, testing::SizeIs(1));
  const auto in_a_fleet = complaints({.refused_after = 0ms, .ticks_to_confirm = 9, .untimed = true});
  KNOWN_BUG("W3") EXPECT_THAT(in_a_fleet, testing::SizeIs(1));
}

TEST_F(Strictness, TheWholeWindowIsOwedThoughTheGateHeldEveryFrame) {
  const auto found = complaints({.refused_after = 120ms, .ticks_to_confirm = 10});
  EXPECT_THAT(found, testing::SizeIs(1));
}

/// The input for tick 2 is the first that is sent after a frame of the epoch.
TEST_F(Strictness, TheWindowIsOwedToTheFirstInputOfAGatedEpoch) {
  play(0, {.refused_after = 50ms, .ticks_to_confirm = 10, .refused_tick = 2});
  const auto alone = complaints();
  KNOWN_BUG("W3") EXPECT_THAT(alone, ElementsAre(HasSubstr("seq 1 was delivered")));
  play(1, {.ticks_to_confirm = 10});
  EXPECT_THAT(complaints(), ElementsAre(HasSubstr("seq 1 was delivered"))) << "Beside an applied input";
}

TEST_F(Strictness, APlayerBehindAnEntryRelayOrAFullTrunkIsOwedTheSecondToo) {
  fail_authority_at(200);
  EXPECT_THAT(complaints({.silences = {{200, 259}}, .untimed = true}), IsEmpty());
  EXPECT_THAT(complaints({.silences = {{200, 261}}, .untimed = true}),
              ElementsAre(HasSubstr("player 1 got no confirmed tick")));
}

TEST_F(Strictness, ALineThatStallsExcusesOnlyTheLengthOfItsStallsAndThatIsCounted) {
  fail_authority_at(200);
  EXPECT_THAT(complaints({.silences = {{50, 70}, {200, 279}}}), IsEmpty());
  EXPECT_EQ(unsettled_, 1);
  EXPECT_THAT(complaints({.silences = {{50, 70}, {200, 281}}}), testing::SizeIs(1));
}

}  // namespace
}  // namespace tw::check
