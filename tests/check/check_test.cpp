#include "lab/check/check.h"

#include <gmock/gmock.h>

#include <functional>
#include <sstream>

#include "game/module.h"
#include "lab/check/rules.h"
#include "lab/history/files.h"
#include "lab/sim/witness/witness.h"
#include "tests/base/scratch.h"

namespace tw::check {
namespace {

using namespace history;
using testing::HasSubstr;

constexpr std::uint32_t kLastTick = 200;
constexpr std::uint32_t kPlayers = 2;
/// Player 1's inputs come this many ticks late, so every frame lacks some, and rightly.
constexpr std::uint32_t kLateTicks = 3;
constexpr std::uint32_t kTicksToConfirm = kLateTicks + 1;
/// Player 0 sends one command, five ticks before this.
constexpr std::uint32_t kCommandTick = 40;

Instant due(std::uint32_t tick) {
  return Instant{1s + Duration{1s} * tick / 60};
}

/// Starts from the history of a flawless match, in which seq `n` is stamped `n + 2`, for a test to spoil.
class Checker : public testing::Test {
 protected:
  using Line = std::pair<Instant, Entry>;
  using Holds = std::function<bool(const tw_input&)>;

  Checker() {
    match_.setup = {7, sim::witness_setup({}), {kPlayers, GameSetup::Player{}}};
    for (std::uint8_t player = 0; player < kPlayers; ++player) play(player);
    const std::string outcome = game_->outcome(state_at(kLastTick, everything)).value_or("");
    match_.answers.push_back({due(300), ResultAnswer::Status::kSaved, {}, {kLastTick}, " " + outcome, 2});
  }

  static bool everything(const tw_input& /*input*/) { return true; }
  static tw_input input_of(std::uint8_t player, std::uint32_t tick) {
    return {tick - 2, static_cast<std::uint16_t>(player * kLateTicks), player, 1, {std::uint8_t(tick)}};
  }
  static Holds arrived_by(std::uint32_t tick) {
    return [tick](const tw_input& input) { return input.seq + 2 + input.late_ticks <= tick; };
  }

  Bytes state_at(std::uint32_t last, const Holds& holds) {
    Bytes state;
    EXPECT_FALSE(game_->init(match_.setup, state));
    const std::array<tw_presence, kPlayers> joins{{{0, TW_JOINED}, {1, TW_JOINED}}};
    std::vector<tw_game_event> events;
    for (std::uint32_t tick = 1; tick <= last; ++tick) {
      std::vector<tw_input> inputs;
      for (std::uint8_t player = 0; player < kPlayers && tick >= 2; ++player) {
        if (holds(input_of(player, tick))) inputs.push_back(input_of(player, tick));
      }
      const auto count = static_cast<std::uint32_t>(inputs.size());
      const tw_command command{.size = 1, .bytes = {'!'}};
      EXPECT_TRUE(game_->step(state,
                              {tick, tick == 1 ? kPlayers : 0, count, joins.data(), inputs.data(),
                               tick == kCommandTick ? 1U : 0, &command},
                              events));
    }
    return state;
  }
  ViewHash view_at(std::uint32_t tick, const Holds& holds) { return hash_view(state_at(tick, holds)); }

  void play(std::uint8_t player) {
    std::vector<Line>& lines = lines_[player];
    lines = {{due(0), Joined{}}};
    for (std::uint8_t joiner = 0; joiner < kPlayers; ++joiner) {
      lines.emplace_back(due(0), Announced{{joiner}, {1}, MatchEvent::Kind::kJoined, joiner});
    }
    for (std::uint32_t now = 1; now <= kLastTick + kTicksToConfirm; ++now) {
      const std::uint32_t head = std::min(now, kLastTick);
      lines.emplace_back(due(now), Provisional{{1}, {head}, view_at(head, arrived_by(now))});
      if (now < kLastTick) {
        const InputSeq seq{now - 1};
        lines.emplace_back(due(now),
                           Submitted{seq, {{now + 1}, IfLate::kRefuse, {1, {std::uint8_t(now + 1)}}}});
        lines.emplace_back(due(now + 1 + player * kLateTicks) - 1ms, Delivered{seq});
      }
      if (player == 0 && now == kCommandTick - 5) lines.emplace_back(due(now), Commanded{{0}, {'!'}});
      if (player == 0 && now == kCommandTick) lines.emplace_back(due(now), CommandJudged{{0}, {now}});
      if (now < kTicksToConfirm + 2) continue;
      const std::uint32_t confirmed = now - kTicksToConfirm;
      lines.emplace_back(due(now), Confirmed{{confirmed}, view_at(confirmed, everything)});
      lines.emplace_back(due(now), Judged{{confirmed - 2}, {Fate::kApplied, player * kLateTicks}});
    }
  }

  /// The player's entry of a kind whose `field` is `value`.
  template <class Kind, class Field>
  Kind& entry(std::size_t player, Field Kind::*field, std::uint32_t value) {
    for (Line& line : lines_[player]) {
      auto* kind = std::get_if<Kind>(&line.second);
      if (kind != nullptr && (kind->*field).value == value) return *kind;
    }
    throw std::logic_error("no such entry");
  }
  template <class Kind>
  void erase_from(std::size_t player, Instant from) {
    std::erase_if(lines_[player], [&](const Line& line) {
      return line.first >= from && std::holds_alternative<Kind>(line.second);
    });
  }

  Findings check() {
    match_.diaries.clear();
    for (std::uint8_t player = 0; player < kPlayers; ++player) {
      Diary& diary = match_.diaries.emplace_back(player);
      for (const auto& [at, written] : lines_[player]) diary.write(at, written);
    }
    return check_match(match_, *game_);
  }

  void expect_broken(Promise promise, const std::string& evidence) {
    std::string all;
    for (const Violation& violation : check().violations) {
      if (violation.promise == promise) all += violation.evidence + "\n";
    }
    EXPECT_THAT(all, HasSubstr(evidence));
  }

  std::shared_ptr<const Game> game_ = sim::make_witness_game({});
  MatchHistory match_;
  std::array<std::vector<Line>, kPlayers> lines_;
};

TEST_F(Checker, PassesAFlawlessMatchAndComparesAllOfIt) {
  const Findings findings = check();
  EXPECT_TRUE(findings.violations.empty());
  EXPECT_EQ(findings.checked.inputs, kPlayers * (kLastTick - 1));
  EXPECT_EQ(findings.checked.confirmed_ticks, kLastTick - 1);
  EXPECT_EQ(findings.checked.results, 1);
  EXPECT_EQ(findings.checked.commands, 1);
  EXPECT_GE(findings.checked.provisional_states, kLastTick);
  EXPECT_EQ(findings.unchecked.inputs + findings.unchecked.provisional_states, 0);
  EXPECT_EQ(findings.unchecked.deliveries, 0);
}

TEST_F(Checker, OnceCatchesAnAcknowledgedInputMissingFromConfirmedState) {
  const ViewHash lacking = view_at(100, [](const tw_input& input) { return input.seq != 98; });
  for (std::size_t player : {0, 1}) entry(player, &Confirmed::tick, 100).view = lacking;
  expect_broken(Promise::kOnce, "confirmed tick 100");
}

TEST_F(Checker, OnceCatchesAnAcknowledgedInputMissingFromAProvisionalState) {
  entry(0, &Provisional::head, 100).view = view_at(100, [](const tw_input& input) {
    return arrived_by(100)(input) && (input.player == 0 || input.seq < 92);
  });
  expect_broken(Promise::kOnce, "head 100 of epoch 1 lacks player 1's seq 92");
}

/// Player 1 is late enough to be held back, so its heads do not order its frames among player 0's.
TEST_F(Checker, OnceCatchesALatePlayersInputMissingFromItsOwnNextFrame) {
  // As on any real line, an input leaves before its player can hear the frame before its tick.
  for (auto& [at, written] : lines_[0]) {
    if (std::holds_alternative<Submitted>(written)) at -= 5ms;
  }
  const ViewHash lacking = view_at(101, [](const tw_input& input) {
    return arrived_by(101)(input) && (input.player == 0 || input.seq < 94);
  });
  entry(1, &Provisional::head, 101).view = lacking;
  expect_broken(Promise::kOnce, "head 101 of epoch 1 lacks player 1's seq 94");
}

/// Player 1's last frame rightly lacks its last three inputs. It is stopped before its client has closed.
TEST_F(Checker, F1970VerdictsThatCameWithALoneFinalStateBelongToNoFrameThoughTheClientNeverClosed) {
  constexpr std::uint32_t kHead = 190;
  const auto end_with = [&](std::uint32_t confirmed, Instant state_at, Instant verdicts_at) {
    play(1);
    erase_from<Provisional>(1, due(kHead + 1));
    erase_from<Confirmed>(1, due(kHead + 1));
    erase_from<Judged>(1, due(kHead + 1));
    lines_[1].emplace_back(state_at, Confirmed{{confirmed}, view_at(confirmed, everything)});
    for (std::uint32_t seq = kHead - kTicksToConfirm - 1; seq < kLastTick - 1; ++seq)
      lines_[1].emplace_back(verdicts_at, Judged{{seq}, {Fate::kApplied, kLateTicks}});
    lines_[1].emplace_back(due(400), Stopped{});
  };
  end_with(kLastTick, due(260), due(260));
  EXPECT_TRUE(check().violations.empty());

  const std::string evidence = "head 190 of epoch 1 lacks player 1's seq 186";
  end_with(kLastTick, due(260), due(261));
  expect_broken(Promise::kOnce, evidence);
  end_with(kLastTick, due(kHead), due(kHead));
  expect_broken(Promise::kOnce, evidence);
  end_with(kLastTick - 1, due(260), due(260));
  expect_broken(Promise::kOnce, evidence);
}

/// Player 1 hears a successor from tick 90 on. Player 0 hears only the old authority, whose last frame is
/// head 100.
class Deposed : public Checker {
 protected:
  static constexpr std::uint32_t kHead = 100;

  Deposed() {
    for (auto& [at, written] : lines_[1]) {
      if (auto* frame = std::get_if<Provisional>(&written); frame != nullptr && at >= due(90))
        frame->epoch = {2};
    }
    erase_from<Provisional>(0, due(kHead + 1));
  }

  template <class Kind>
  Instant& time_of(std::size_t player, const Kind& found) {
    const auto holds = [&](const Line& line) { return std::get_if<Kind>(&line.second) == &found; };
    return std::ranges::find_if(lines_[player], holds)->first;
  }
  Provisional& last_frame() { return entry(0, &Provisional::head, kHead); }
  void cross_a_real_network() {
    for (std::vector<Line>& lines : lines_) lines.emplace_back(due(300), Untimed{});
  }
  /// The last frame rightly lacks player 1's seq 96, unless it left after the verdict.
  Instant& verdict_time() { return time_of(1, entry(1, &Judged::seq, 96)); }
  void expect_stale() { expect_broken(Promise::kOnce, "head 100 of epoch 1 lacks player 1's seq 96"); }
};

TEST_F(Deposed, ATimedFrameMayTrailAVerdictBy100MsAndNoLapseAddsToThat) {
  time_of(0, last_frame()) = verdict_time() + 99ms;
  EXPECT_TRUE(check().violations.empty());
  time_of(0, last_frame()) = verdict_time() + 101ms;
  expect_stale();
  match_.troubles = {{.from = due(0), .until = due(600), .lapse = true}};
  expect_stale();
}

TEST_F(Deposed, F1860AFrameThatWasTimedAsAStalledCoreWokeMayHaveLeftWhenTheStallBegan) {
  const Instant woke = time_of(0, last_frame()) = verdict_time() + 400ms;
  const auto stall = [&](Instant from, Instant until) {
    match_.setbacks = {{.from = from, .until = until, .lapse = true}};
  };
  stall(due(kHead), woke);
  const Findings findings = check();
  EXPECT_TRUE(findings.violations.empty());
  EXPECT_EQ(findings.unchecked.trailing_frames, 1);

  // None of these held it.
  stall(due(kHead), woke - 30ms);
  expect_stale();
  stall(due(kHead), woke + 30ms);
  expect_stale();
  stall(verdict_time() + 101ms, woke);
  expect_stale();
  match_.setbacks = {{.from = due(kHead), .until = woke}};
  expect_stale();
  // Nor was it made before its head was due.
  stall(due(kHead - 20), woke);
  verdict_time() = due(kHead - 2);
  expect_stale();
}

TEST_F(Deposed, AQueuedFrameIsCountedAndNeverConvicted) {
  cross_a_real_network();
  for (const Duration queued : {Duration{0s}, Duration{300ms}, Duration{20s}}) {
    time_of(0, last_frame()) = due(kHead) + queued;
    const Findings findings = check();
    EXPECT_TRUE(findings.violations.empty());
    EXPECT_EQ(findings.unchecked.trailing_frames, queued > 0s ? 1 : 0);
    EXPECT_EQ(findings.unchecked.provisional_states, findings.unchecked.trailing_frames);
  }
}

TEST_F(Deposed, AnUntimedFrameIsStaleIfItsHeadFellDueAfterTheVerdict) {
  cross_a_real_network();
  // The old authority judged nothing after tick 90, and the frame holds nothing that was sent since then.
  for (auto& [at, written] : lines_[0]) {
    const auto* submitted = std::get_if<Submitted>(&written);
    if (submitted != nullptr && at > due(90)) at = due(90);
  }
  for (auto& [at, written] : lines_[1]) {
    if (std::holds_alternative<Submitted>(written) && at > due(90)) at = due(90);
  }
  EXPECT_TRUE(check().violations.empty());
  verdict_time() = due(kHead - 2);
  for (const Duration queued : {Duration{0s}, Duration{20s}}) {
    time_of(0, last_frame()) = due(kHead) + queued;
    expect_stale();
  }
}

TEST_F(Deposed, AnUntimedFrameIsStaleIfItHoldsAnInputSubmittedAfterTheVerdict) {
  cross_a_real_network();
  // Its authority's clock stood still, and no verdict of its own says so.
  erase_from<Judged>(0, due(kHead + 1));
  lines_[0].emplace_back(due(kLastTick), Provisional{{2}, {kHead + 5}, view_at(kHead + 5, everything)});
  for (std::uint32_t seq = kHead - 5; seq < kLastTick - 1; ++seq)
    lines_[0].emplace_back(due(kLastTick), Judged{{seq}, {Fate::kApplied, 0}});
  time_of(0, last_frame()) = due(150);
  Instant& submitted = time_of(0, entry(0, &Submitted::seq, kHead - 2));
  submitted = verdict_time() - 1ms;
  EXPECT_TRUE(check().violations.empty());
  submitted = verdict_time() + 1ms;
  expect_stale();
}

TEST_F(Checker, OnceCatchesAVerdictThatChanges) {
  lines_[0].emplace_back(due(250), Judged{{198}, {Fate::kTooLate, 12}});
  expect_broken(Promise::kOnce, "seq 198 changed");
}

TEST_F(Checker, OnceCatchesAnInputThatIsInTheFinalStateWithoutAVerdict) {
  erase_from<Judged>(0, due(kLastTick + kTicksToConfirm));
  down::Closed saved;
  saved.why = down::Closed::Why::kSaved;
  saved.final_tick = {kLastTick};
  saved.outcome = match_.answers[0].outcome;
  lines_[0].emplace_back(due(250), saved);
  expect_broken(Promise::kOnce, "confirmed tick 200 is");
}

TEST_F(Checker, ARepeatedFrameExcusesOnlyTheVerdictsThatNoEarlierFrameOwed) {
  // The last ordinary frame has head 99, and confirms 95.
  std::erase_if(lines_[0], [](const Line& line) { return line.first >= due(100); });
  lines_[0].emplace_back(due(104), Provisional{{1}, {100}, view_at(100, everything)});
  lines_[0].emplace_back(due(104), Confirmed{{100}, view_at(100, everything)});
  EXPECT_TRUE(check().violations.empty());
  erase_from<Judged>(0, due(99));
  expect_broken(Promise::kOnce, "confirmed tick 95 is");
}

TEST_F(Checker, OnceCatchesAnEventThatNeverHappened) {
  lines_[0].emplace_back(due(250), Announced{{2}, {50}, MatchEvent::Kind::kGame, 0, 123});
  expect_broken(Promise::kOnce, "event 2 was announced");
}

TEST_F(Checker, OnceCatchesACommandThatTheGameGotAtAnotherTick) {
  entry(0, &CommandJudged::number, 0).tick = {kCommandTick + 1};
  expect_broken(Promise::kOnce, "confirmed tick 40 is");
}

TEST_F(Checker, OnceCatchesACommandThatIsAnsweredTwice) {
  lines_[0].emplace_back(due(250), CommandJudged{{0}, {kCommandTick}});
  expect_broken(Promise::kOnce, "verdict for command 0 out of turn");
}

TEST_F(Checker, OnceCatchesAMatchThatForgetsACommandOrInventsOne) {
  lines_[0].emplace_back(due(250), CommandsResume{{0}});
  expect_broken(Promise::kOnce, "forgotten player 0's command 0");
  lines_[0].back().second = CommandsResume{{2}};
  expect_broken(Promise::kOnce, "sent 1 commands, yet the match has taken 2");
}

TEST_F(Checker, OnceCatchesAForgottenRefusalUnlessOnlyTheResultGaveIt) {
  const down::Closed saved = down::Closed::saved({}, Tick{kLastTick}, match_.answers[0].outcome);
  lines_[0].emplace_back(due(250), Commanded{{1}, {}});
  lines_[0].emplace_back(due(251), CommandJudged{{1}, {}});
  lines_[0].emplace_back(due(252), saved);
  lines_[0].emplace_back(due(260), CommandsResume{{1}});
  expect_broken(Promise::kOnce, "forgotten player 0's command 1");
  lines_[0].end()[-3].first = due(252);
  for (const Violation& violation : check().violations) EXPECT_NE(violation.promise, Promise::kOnce);
}

TEST_F(Checker, OnceCatchesAForgottenCommandThatTheResultCalledApplied) {
  lines_[0].emplace_back(due(250), Commanded{{1}, {}});
  lines_[0].emplace_back(due(252), CommandJudged{{1}, {kLastTick}});
  lines_[0].emplace_back(due(252), down::Closed::saved({}, Tick{kLastTick}, match_.answers[0].outcome));
  lines_[0].emplace_back(due(260), CommandsResume{{1}});
  expect_broken(Promise::kOnce, "forgotten player 0's command 1");
}

TEST_F(Checker, OrderCatchesACommandThatOvertakesAnother) {
  lines_[0].emplace_back(due(250), Commanded{{1}, {}});
  lines_[0].emplace_back(due(251), CommandJudged{{1}, {kCommandTick - 1}});
  expect_broken(Promise::kOrder, "command 1 got tick 39, ahead of");
  expect_broken(Promise::kOneHistory, "though 200 was confirmed first");
}

TEST_F(Checker, ACommandWhoseVerdictNobodyHeardLeavesTheRestUnchecked) {
  erase_from<CommandJudged>(0, due(0));
  const Findings findings = check();
  EXPECT_TRUE(findings.violations.empty());
  EXPECT_EQ(findings.unchecked.commands, 1);
  EXPECT_EQ(findings.checked.confirmed_ticks, kCommandTick - 2);
}

TEST_F(Checker, WindowCatchesACommandThatIsSilentlyDropped) {
  lines_[0].emplace_back(due(250), Commanded{{1}, {}});
  for (std::uint32_t seq = kLastTick - 1; seq < kLastTick + 600; ++seq) {
    lines_[0].emplace_back(due(seq + 60), Submitted{{seq}, {{seq + 2}}});
    lines_[0].emplace_back(due(seq + 61), Judged{{seq}, {Fate::kMatchOver}});
  }
  expect_broken(Promise::kWindow, "command 1 had no verdict");
}

TEST_F(Checker, WindowCatchesTheRefusalOfATimelyInput) {
  entry(1, &Judged::seq, 100).verdict = {Fate::kTooLate, 10};
  expect_broken(Promise::kWindow, "seq 100 was delivered 49 ms after tick 102 was due");
}

/// Player 1's seq 100 is refused, and so are two that were delivered in time.
class BehindALateInput : public Checker {
 protected:
  BehindALateInput() {
    entry(1, &Judged::seq, 100).verdict = {Fate::kTooLate, 12};
    entry(1, &Judged::seq, 101).verdict = {Fate::kTooLate, 11};
    entry(1, &Judged::seq, 103).verdict = {Fate::kTooLate, 9};
    entry(1, &Delivered::last, 100).leads = false;
  }

  std::vector<std::string> blamed() {
    std::vector<std::string> all;
    for (const Violation& violation : check().violations) {
      if (violation.promise == Promise::kWindow) all.push_back(violation.evidence);
    }
    return all;
  }
};

TEST_F(BehindALateInput, InputsHaveArrivedOnceItIsDelivered) {
  lines_[1].emplace_back(due(102) + 210ms, Delivered{{100}});
  EXPECT_THAT(blamed(), testing::IsEmpty());
  lines_[1].emplace_back(due(102) + 155ms, Delivered{{100}});
  EXPECT_THAT(blamed(), testing::ElementsAre(HasSubstr("seq 101 "), HasSubstr("seq 103 ")));
}

TEST_F(BehindALateInput, ItsVerdictSaysWhenTheyArrivedIfNoDeliveryIsKnown) {
  EXPECT_THAT(blamed(), testing::ElementsAre(HasSubstr("seq 103 "), HasSubstr("seq 100 was called late")));
}

TEST_F(Checker, WindowCatchesAnInputThatIsSilentlyDropped) {
  erase_from<Judged>(0, due(100));
  expect_broken(Promise::kWindow, "without its verdict");
}

TEST_F(Checker, WindowForgivesAVerdictThatAStandstillHoldsBackOnlyDuringAFault) {
  erase_from<Judged>(0, due(190));
  erase_from<Confirmed>(0, due(190));
  lines_[0].emplace_back(due(290), Provisional{{1}, {kLastTick}, view_at(kLastTick, everything)});
  match_.setbacks = {{due(20), due(100)}};
  expect_broken(Promise::kWindow, "without its verdict");
  match_.setbacks = {{due(190), due(300)}};
  EXPECT_TRUE(check().violations.empty());
}

TEST_F(Checker, WindowForgivesWhatAFaultMayHaveLost) {
  erase_from<Judged>(0, due(100));
  erase_from<Confirmed>(0, due(100));
  match_.troubles.push_back({due(90), due(300)});
  EXPECT_TRUE(check().violations.empty());
}

/// Relay 2 takes over at tick 104, and refuses player 0's input for tick 98.
class TakenOver : public Checker {
 protected:
  static constexpr RelayId kSuccessor{2};

  TakenOver() {
    for (std::vector<Line>& lines : lines_) {
      std::erase_if(lines, [](const Line& line) {
        const auto* frame = std::get_if<Provisional>(&line.second);
        return frame != nullptr && frame->head > Tick{100} && frame->head < Tick{104};
      });
      for (auto& [at, written] : lines) {
        if (auto* frame = std::get_if<Provisional>(&written); frame != nullptr && at >= due(104))
          frame->epoch = {2};
      }
    }
    const auto verdict = std::ranges::find_if(lines_[0], [](const Line& line) {
      const auto* judged = std::get_if<Judged>(&line.second);
      return judged != nullptr && judged->seq == InputSeq{96};
    });
    std::get<Judged>(verdict->second).verdict = {Fate::kTooLate, 7};
    const auto first_frame = std::find_if(verdict, lines_[0].end(), [](const Line& line) {
      return std::holds_alternative<Provisional>(line.second);
    });
    std::rotate(verdict, first_frame, first_frame + 1);
    match_.successions = {{{1}, {2}, kSuccessor, due(101)}};
    match_.troubles = {{due(100), due(160)}};
  }

  std::uint64_t losses_if_handed(RelayId relay, Duration after_due) {
    lines_[0].emplace_back(due(98) + after_due, Delivered{{100}, relay, false, 5});
    const std::uint64_t losses = check().checked.window_losses;
    lines_[0].pop_back();
    return losses;
  }
};

TEST_F(TakenOver, WindowCatchesTheRefusalOfAnInputThatTheSuccessorHadInTime) {
  EXPECT_EQ(losses_if_handed(kSuccessor, 140ms), 1);
  EXPECT_EQ(losses_if_handed(kSuccessor, 150ms), 0);
  EXPECT_EQ(losses_if_handed(RelayId{3}, 95ms), 0);
  lines_[0].emplace_back(due(98) + 95ms, Delivered{{100}, kSuccessor, false, 5});
  expect_broken(Promise::kWindow, "seq 96 reached the authority of epoch 2 95 ms after tick 98 was due");
}

TEST_F(TakenOver, F749WindowCatchesATimelyInputThatIsCalledTooFarAhead) {
  entry(0, &Judged::seq, 96).verdict = {Fate::kTooFarAhead};
  EXPECT_EQ(losses_if_handed(kSuccessor, 95ms), 1);
  EXPECT_EQ(losses_if_handed(RelayId{3}, 95ms), 0);
}

TEST_F(TakenOver, F1221WindowForgivesAnInputThatThePredecessorCanHaveFoundTooFarAhead) {
  entry(0, &Judged::seq, 96).verdict = {Fate::kTooFarAhead};
  std::erase_if(lines_[0], [](const Line& line) {
    const auto* frame = std::get_if<Provisional>(&line.second);
    return frame != nullptr && frame->head >= Tick{80} && frame->head <= Tick{100};
  });
  EXPECT_EQ(losses_if_handed(kSuccessor, 95ms), 0);
  match_.successions[0].log_ended_by = due(90);
  EXPECT_EQ(losses_if_handed(kSuccessor, 95ms), 1) << "the log ended before it was delivered";
}

/// Player 0's seq 96 is called too far ahead, and only the successor was handed it.
class PassedOn : public TakenOver {
 protected:
  PassedOn() {
    entry(0, &Judged::seq, 96).verdict = {Fate::kTooFarAhead};
    erase_from<Delivered>(0, due(96));
  }

  static void keep_waiting(std::vector<Line>& lines) {
    std::erase_if(lines, [](const Line& line) {
      const auto* frame = std::get_if<Provisional>(&line.second);
      return frame != nullptr && frame->head >= Tick{80} && frame->head <= Tick{100};
    });
  }
};

TEST_F(PassedOn, F1316ThePredecessorMayHaveFoundItTooFarAhead) {
  std::ranges::for_each(lines_, keep_waiting);
  EXPECT_EQ(losses_if_handed(kSuccessor, 20ms), 0);
  EXPECT_EQ(losses_if_handed(kSuccessor, 60ms), 1) << "the log had ended";
}

TEST_F(PassedOn, F1510NotIfItHadSentOthersNewerFrames) {
  keep_waiting(lines_[0]);
  EXPECT_EQ(losses_if_handed(kSuccessor, 20ms), 1);
}

TEST_F(PassedOn, F1510ARefusalThatMayBeInheritedIsNotTakenAsRight) {
  std::ranges::for_each(lines_, keep_waiting);
  lines_[0].emplace_back(due(98) + 20ms, Delivered{{100}, kSuccessor, false, 5});
  EXPECT_EQ(check().unchecked.inherited_inputs, 1);
}

TEST_F(PassedOn, F1460ADeliveryThatWasNotedLateMayHaveComeBeforeTheLogEnded) {
  std::ranges::for_each(lines_, keep_waiting);
  lines_[0].emplace_back(due(101) - 1ms, Delivering{});
  lines_[0].emplace_back(due(98) + 95ms, Delivered{{100}, kSuccessor, false, 5});
  EXPECT_EQ(check().checked.window_losses, 0);
  EXPECT_EQ(check().unchecked.inherited_inputs, 1);
  lines_[0].end()[-2].first = due(101) + 1ms;
  expect_broken(Promise::kWindow, "cannot have closed it: it was called too far ahead");
}

TEST_F(PassedOn, F1460NeitherALapseNorAnotherDeliverysLateNoteExcusesIt) {
  std::ranges::for_each(lines_, keep_waiting);
  match_.troubles.push_back({.from = due(0), .until = due(600), .lapse = true});
  lines_[0].emplace_back(due(97), Delivering{});
  lines_[0].emplace_back(due(98) + 95ms, Delivered{{95}, kSuccessor, false, 5});
  EXPECT_EQ(losses_if_handed(kSuccessor, 95ms), 1);
}

TEST_F(TakenOver, F1460ALateNoteNeitherExcusesALateVerdictNorMakesAnInputTimely) {
  lines_[0].emplace_back(due(97), Delivering{});
  EXPECT_EQ(losses_if_handed(kSuccessor, 140ms), 1);
  EXPECT_EQ(losses_if_handed(kSuccessor, 150ms), 0);
}

TEST_F(TakenOver, F1317ARejoinedClientsInputIsJudgedByTheDropsOfASuccessorThatAlreadyServes) {
  std::erase_if(lines_[0], [](const Line& line) {
    return std::holds_alternative<Provisional>(line.second) && line.first < due(104);
  });
  EXPECT_EQ(losses_if_handed(kSuccessor, 140ms), 1) << "it was submitted before the takeover";
  for (auto& [at, written] : lines_[0]) {
    if (const auto* input = std::get_if<Submitted>(&written); input != nullptr && input->seq == InputSeq{96})
      at = due(105);
  }
  EXPECT_EQ(losses_if_handed(kSuccessor, 140ms), 0);
  match_.troubles.clear();
  EXPECT_EQ(losses_if_handed(kSuccessor, 140ms), 1) << "no drop was recorded";
}

TEST_F(TakenOver, WindowCountsOnlyTheInputsThatADatagramHeld) {
  lines_[0].emplace_back(due(98) + 140ms, Delivered{{106}, kSuccessor, false, 9});
  EXPECT_EQ(check().checked.window_losses, 0);
  lines_[0].emplace_back(due(98) + 141ms, Delivered{{104}, kSuccessor, false, 8});
  EXPECT_EQ(check().checked.window_losses, 1);
}

TEST_F(TakenOver, WindowForgivesAnInputThatWaitedUntilItsWindowHadEndedForTheOneBefore) {
  entry(0, &Judged::seq, 95).verdict = {Fate::kTooLate, 11};
  EXPECT_EQ(losses_if_handed(kSuccessor, 140ms), 1);
  lines_[0].emplace_back(due(98) + 140ms, Delivered{{104}, kSuccessor, false, 8});
  EXPECT_EQ(check().checked.window_losses, 0);
}

TEST_F(TakenOver, WindowForgivesATickThatTheInheritedLogMayHaveClosed) {
  match_.successions[0].log_ended_by = due(98) + kRewindWindow;
  EXPECT_EQ(losses_if_handed(kSuccessor, 95ms), 0);
}

/// Epoch 3 follows epoch 1. The window of tick 98 ends between the two.
class TakenOverAtTheSecondTry : public TakenOver {
 protected:
  static constexpr RelayId kInterim{3};

  TakenOverAtTheSecondTry() {
    for (std::vector<Line>& lines : lines_) {
      for (auto& [at, written] : lines) {
        if (auto* frame = std::get_if<Provisional>(&written); frame != nullptr && at >= due(104))
          frame->epoch = {3};
      }
    }
    match_.successions = {{{1}, {2}, kInterim, due(101)}, {{1}, {3}, kSuccessor, due(98) + kRewindWindow}};
  }
};

TEST_F(TakenOverAtTheSecondTry, AFailedElectionClosesNoTick) {
  match_.successions = {{{1}, {3}, kSuccessor, due(101)}};
  EXPECT_EQ(losses_if_handed(kSuccessor, 140ms), 1);
}

TEST_F(TakenOverAtTheSecondTry, AnAuthorityThatNeverServedClosesOnlyWindowsThatEndInItsTime) {
  EXPECT_EQ(losses_if_handed(kSuccessor, 140ms), 0);
  match_.successions[1].log_ended_by = due(98) + 140ms;
  EXPECT_EQ(losses_if_handed(kSuccessor, 140ms), 1);
}

TEST_F(TakenOverAtTheSecondTry, ItOwesTheTickToAnInputThatItHadInTime) {
  lines_[0].emplace_back(due(98) + 150ms, Delivered{{100}, kInterim, false, 5});
  EXPECT_EQ(losses_if_handed(kSuccessor, 140ms), 0);
  lines_[0].back().first = due(98) + 130ms;
  EXPECT_EQ(losses_if_handed(kSuccessor, 140ms), 1);
}

TEST_F(Checker, OneHistoryCatchesTwoStatesForOneTick) {
  entry(1, &Confirmed::tick, 100).view ^= 1;
  expect_broken(Promise::kOneHistory, "tick 100 was confirmed as both");
}

TEST_F(Checker, OrderCatchesConfirmedTicksThatGoBack) {
  std::swap(entry(0, &Confirmed::tick, 100), entry(0, &Confirmed::tick, 101));
  expect_broken(Promise::kOrder, "confirmed tick 100 after 101");
}

TEST_F(Checker, OrderCatchesACorrectionOutsideTheWindow) {
  entry(0, &Provisional::head, 101).corrected_from = Tick{91};
  EXPECT_TRUE(check().violations.empty());
  entry(0, &Provisional::head, 101).corrected_from = Tick{90};
  expect_broken(Promise::kOrder, "tick 90 was corrected");
}

TEST_F(Checker, OrderCatchesSuchACorrectionThatNobodyAdmits) {
  erase_from<Judged>(1, due(90));
  for (std::uint32_t seq = 84; seq < kLastTick - 1; ++seq) {
    lines_[1].emplace_back(due(250), Judged{{seq}, {Fate::kApplied, kLateTicks}});
  }
  match_.troubles.push_back({due(0), due(300)});
  entry(0, &Provisional::head, 100).view =
      view_at(100, [](const tw_input& input) { return input.player == 0 || input.seq < 88; });
  expect_broken(Promise::kOrder, "seq 88 at tick 90, which was then changed outside the window");
}

TEST(SameOutcome, AllowsForTheApisReplacementOfBytesThatAreNotUtf8) {
  EXPECT_TRUE(same_outcome("Jos\xe9 won", "Jos\xef\xbf\xbd won"));
  EXPECT_TRUE(same_outcome("Jos\xef\xbf\xbd won", "Jos\xe9 won"));
  EXPECT_FALSE(same_outcome("Jos\xe9 won", "Jos\xef\xbf\xbd lost"));
  EXPECT_FALSE(same_outcome("Jos\xe9 won", "Jos\xe8 won"));
}

TEST_F(Checker, SavedCatchesAWrongOutcome) {
  match_.answers[0].outcome = R"({"winner":1})";
  expect_broken(Promise::kSavedAndResumed, "but the replay gives");
}

TEST_F(Checker, SavedCatchesAResultThatIsLostOrOnOneSite) {
  match_.answers[0].sites = 1;
  match_.answers.push_back({due(3000), ResultAnswer::Status::kNoSuchResult});
  expect_broken(Promise::kSavedAndResumed, "while 1 sites had it");
  expect_broken(Promise::kSavedAndResumed, "denied the result");
}

TEST_F(Checker, SavedCatchesAPresumedLossEvenIfAFaultMetTheSaving) {
  match_.answers.push_back({due(3000), ResultAnswer::Status::kPresumedLost});
  expect_broken(Promise::kSavedAndResumed, "denied the result");
  match_.troubles.push_back({due(0), due(3000)});
  expect_broken(Promise::kSavedAndResumed, "denied the result");
}

TEST_F(Checker, ResumedCatchesALongGap) {
  match_.troubles.push_back({due(100), due(300), true});
  EXPECT_EQ(check().checked.resumptions, 1);
  EXPECT_TRUE(check().violations.empty());
  for (std::vector<Line>& lines : lines_) {
    for (Line& line : lines) line.first += line.first > due(102) ? 1s : 0s;
  }
  expect_broken(Promise::kSavedAndResumed, "no tick was confirmed for 1016 ms");
}

TEST_F(Checker, ALapseExcusesOnlyTheGapThatItExplainsAndThatIsCounted) {
  match_.troubles = {{due(100), due(300), true}, {.from = due(110), .until = due(116), .lapse = true}};
  const auto lengthen_gap = [&](Duration by) {
    for (std::vector<Line>& lines : lines_) {
      for (Line& line : lines) line.first += line.first > due(102) ? by : 0s;
    }
  };
  lengthen_gap(1s);
  EXPECT_TRUE(check().violations.empty());
  EXPECT_EQ(check().unchecked.resumptions, 1);
  lengthen_gap(300ms);
  expect_broken(Promise::kSavedAndResumed, "no tick was confirmed for 1316 ms");
}

TEST_F(Checker, F1220AStallAddsItsLengthAndARunOfThemBeginsTheSecondAgain) {
  const auto lengthen_gap = [&](Duration by) {
    for (std::vector<Line>& lines : lines_) {
      for (Line& line : lines) line.first += line.first > due(102) ? by : 0s;
    }
  };
  match_.troubles = {{due(100), due(300), true}};
  lengthen_gap(1s);
  // Neither a stall that is over before the wait nor a fault of another seat explains it.
  match_.setbacks = {{.from = due(70), .until = due(79), .lapse = true}, {due(105), due(130)}};
  expect_broken(Promise::kSavedAndResumed, "no tick was confirmed for 1016 ms");

  match_.setbacks.push_back({.from = due(130), .until = due(134), .lapse = true});
  EXPECT_TRUE(check().violations.empty());
  EXPECT_EQ(check().unchecked.resumptions, 1);
  lengthen_gap(300ms);
  expect_broken(Promise::kSavedAndResumed, "no tick was confirmed for 1316 ms");

  match_.setbacks.push_back({.from = due(140), .until = due(144), .lapse = true});
  EXPECT_TRUE(check().violations.empty());
  lengthen_gap(500ms);
  expect_broken(Promise::kSavedAndResumed, "no tick was confirmed for 1816 ms");
}

TEST_F(Checker, BlamesAStateOnlyOnceTheEventsOfItsTickHaveHadTimeToCome) {
  // A join that nobody has heard of looks like this, and the match is lost a few frames later.
  match_.answers.clear();
  for (std::size_t player = 0; player < kPlayers; ++player) entry(player, &Confirmed::tick, 100).view ^= 1;
  const auto lose_match_after = [&](std::uint32_t frames) {
    for (std::vector<Line>& lines : lines_)
      std::erase_if(lines,
                    [&](const Line& line) { return line.first > due(100 + kTicksToConfirm + frames); });
  };
  lose_match_after(9);
  expect_broken(Promise::kOnce, "confirmed tick 100");
  lose_match_after(1);
  EXPECT_THAT(check().violations, testing::IsEmpty());
}

TEST_F(Checker, CountsWhatFollowsAnInputOfUnknownFate) {
  std::erase_if(lines_[1], [](const Line& line) { return line.first > due(100); });
  const Findings findings = check();
  EXPECT_TRUE(findings.violations.empty());
  EXPECT_EQ(findings.checked.confirmed_ticks, 95);
  EXPECT_EQ(findings.unchecked.confirmed_ticks, 104);
  EXPECT_EQ(findings.unchecked.results, 1);
}

/// A trial's folder with one match of Skyline Brawl, in which one bot saw tick 0.
int check_folder(const std::function<ViewHash(ByteView)>& view_seen, bool same_game, std::ostream& out) {
  const std::shared_ptr<const Game> game = tw::load_game(BRAWL_MODULE).game;
  MatchHistory match{.setup = {.players = {1, GameSetup::Player{}}}};
  Bytes state;
  Bytes view(game->table().view_bytes);
  EXPECT_FALSE(game->init(match.setup, state));
  EXPECT_TRUE(game->view(state, {}, view));
  match.diaries.emplace_back(0).write(due(0), Confirmed{{}, view_seen(view)});

  const ScratchFolder dir;
  begin_history(dir.path, {BRAWL_MODULE, "", same_game ? game->version() : GameVersion{}});
  save_match(dir.path, match);
  return run_check(dir.path, out);
}

TEST(CheckCommand, ExitsWithWhatItFound) {
  std::ostringstream out;
  EXPECT_EQ(check_folder(hash_view, true, out), 0);
  EXPECT_EQ(check_folder([](ByteView /*view*/) { return 1U; }, true, out), 1);
  EXPECT_THAT(out.str(), HasSubstr("BROKEN once: match 0000"));
  EXPECT_EQ(check_folder(hash_view, false, out), 2);
  EXPECT_THAT(out.str(), HasSubstr("has changed since the trial"));
}

TEST(CheckCommand, SaysWhyItCannotRun) {
  std::ostringstream out;
  EXPECT_EQ(run_check(testing::TempDir() + "/no-such-trial", out), 2);
  EXPECT_THAT(out.str(), HasSubstr("no-such-trial/history/game: No such file"));
}

}  // namespace
}  // namespace tw::check
