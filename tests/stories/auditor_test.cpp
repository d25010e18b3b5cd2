// The simulator's auditor, on traffic that is written by hand.
#include "lab/sim/auditor.h"

#include <gmock/gmock.h>

#include "match/entries.h"
#include "protocol/delta.h"
#include "protocol/down.h"
#include "protocol/input_coding.h"

namespace tw::sim {
namespace {

/// An input reaches a standby, which comes to lead epoch 2 and refuses it as late.
class Auditing : public testing::Test {
 protected:
  static constexpr Epoch kEpoch{2};
  static constexpr Tick kHead{30};
  static constexpr Verdict kRefusal{Fate::kTooLate, 25};

  Auditing() {
    links_.welcomed(post_.relay, link_, post_.clock);
    auditor.submitted(0, link_.connection, {}, input_);
    Bytes run;
    {
      Writer writer(run);
      write_input(writer, {}, input_);
    }
    auditor.came_up(post_, link_, {.run = run});
    timeline_.run_until(Instant{100ms});
  }

  void publish(const down::FrameTail& tail = {}) {
    auditor.leads(post_, kEpoch);
    // It leans on a frame that the auditor never saw, so it needs no view.
    auditor.sent_down(post_, link_,
                      {{.epoch = kEpoch, .number = {9}, .head = kHead, .baseline_age = 1}, tail});
  }

  void refuse() {
    const Bytes payload = encode(Summary{.head = kHead}, std::uint8_t{entry::kInFull},
                                 Entry{entry::Judged{kRefusal, input_.stamp}});
    const Bytes record = encode(Record{.epoch = kEpoch, .payload = payload});
    const Bytes records = encode(ByteView{record});
    auditor.replicated({.heading = {kEpoch}, .run = {.records = records}});
    const Bytes exceptions = encode(down::VerdictException{0, kRefusal});
    publish({.verdict_count = 1, .exceptions = exceptions, .heard_count = 1});
  }

  [[nodiscard]] const std::vector<std::string>& complaints() const { return failures_.lines(); }

 private:
  Timeline timeline_{nullptr};
  Failures failures_{timeline_};
  KnownLinks links_;
  Auditor::Post post_{.relay = 1};
  Hello link_;
  Input input_{.stamp = {5}};

 protected:
  Auditor auditor{timeline_, failures_, links_, *make_witness_game({}), {.players = {{}}}};
};

TEST_F(Auditing, AnInputThatCameBeforeTheFirstVoteIsOwedItsTick) {
  auditor.voted(kEpoch);
  publish();
  refuse();
  EXPECT_THAT(complaints(), testing::ElementsAre(testing::HasSubstr("before its election")));
}

TEST_F(Auditing, AVoteForAnEpochThatHasPublishedDoesNotDateItsElection) {
  publish();
  auditor.voted(kEpoch);
  refuse();
  EXPECT_THAT(complaints(), testing::IsEmpty());
}

/// Player 0 of two has one input, for tick 5, which the authority of epoch 1 applies.
class AuditingFrames : public testing::Test {
 protected:
  static constexpr Tick kStamp{5};
  static constexpr Epoch kFirst{1};

  struct Frame {
    Epoch epoch = kFirst;
    PlayerIndex to = 0;
    FrameNumber number;
    Tick head;
    bool has_input = true;
  };

  AuditingFrames() {
    auditor.leads({}, kFirst);
    end_turn(Instant{});
    send({.number = {1}, .head = {1}, .has_input = false});
  }

  /// The authority's clock had tick 0 due at `origin`.
  void end_turn(Instant origin) {
    auditor.keeps_time({{{origin, 60}, {kFirst, {}}}, &machine_, timeline.now(), timeline.now()}, true);
    auditor.turned();
  }

  void submit() { auditor.submitted(0, {}, {}, {.stamp = kStamp}); }

  /// Each leaves a millisecond after the last. Player 0's carry the verdict if they have its input.
  void send(const Frame& frame, const Verdict& verdict = {}) {
    timeline.run_until(timeline.now() + 1ms);
    Witness head{.tick = frame.head.value};
    const tw_input applied{.late_ticks = static_cast<std::uint16_t>(verdict.late_ticks)};
    if (frame.has_input) head.receipts[0][0].marks = mark_of(kStamp.value, applied);
    const Bytes zeros(padded_view_bytes(sizeof head));
    Bytes view = zeros;
    std::memcpy(view.data(), &head, sizeof head);
    Bytes scratch;
    const Bytes exceptions = encode(down::VerdictException{0, verdict});
    const down::FrameTail told{.verdict_count = 1, .exceptions = exceptions, .heard_count = 1};
    auditor.sent_down({}, {.player = frame.to},
                      {{.epoch = frame.epoch,
                        .number = frame.number,
                        .head = frame.head,
                        .head_delta = write_delta(zeros, view, scratch),
                        .confirmed = frame.head},
                       frame.has_input && frame.to == 0 ? told : down::FrameTail{}});
  }

  void expect_complaint(const std::string& words) const {
    EXPECT_THAT(failures.lines(), testing::ElementsAre(testing::HasSubstr(words)));
  }

 private:
  KnownLinks links_;
  LocalClock machine_;
  std::shared_ptr<const Game> game_ = make_witness_game({});

 protected:
  Timeline timeline{nullptr};
  Failures failures{timeline};
  Auditor auditor{timeline, failures, links_, *game_, {.players = {{}, {}}}};
};

TEST_F(AuditingFrames, F1230OneThatWasOvertakenNeedNotHoldWhatTheNewerAcknowledged) {
  submit();
  send({.number = {3}, .head = {11}});
  send({.number = {2}, .head = {10}, .has_input = false});
  EXPECT_THAT(failures.lines(), testing::IsEmpty());
}

TEST_F(AuditingFrames, ANewOneMustHoldWhatWasAcknowledgedThoughItsHeadIsOlder) {
  submit();
  send({.number = {2}, .head = {11}});
  send({.to = 1, .number = {2}, .head = {10}, .has_input = false});
  expect_complaint("head 10 of epoch 1 does not have");
}

TEST_F(AuditingFrames, OneThatWasOvertakenMustHoldWhatWasAcknowledgedBeforeTheNewerLeft) {
  submit();
  send({.number = {2}, .head = {12}});
  send({.to = 1, .number = {3}, .head = {11}});
  send({.to = 1, .number = {2}, .head = {10}, .has_input = false});
  expect_complaint("head 10 of epoch 1 does not have");
}

TEST_F(AuditingFrames, ADeposedAuthorityMustNotSendOneThatWasOvertaken) {
  submit();
  send({.number = {3}, .head = {11}, .has_input = false});
  send({.epoch = Epoch{2}, .number = {1}, .head = {12}});
  send({.number = {2}, .head = {10}, .has_input = false});
  expect_complaint("head 10 of epoch 1 does not have");
}

/// The input leaves when tick 12 is due, and is said to have come when tick 10 was.
class AuditingAnEarlyVerdict : public AuditingFrames {
 protected:
  AuditingAnEarlyVerdict() {
    timeline.run_until(Instant{205ms});
    submit();
    timeline.run_until(Instant{2s});
    send({.number = {2}, .head = {10}}, {Fate::kApplied, 6});
  }
};

TEST_F(AuditingAnEarlyVerdict, F1231ItIsRightIfTheClockSlippedInTheSameTurn) {
  end_turn(MatchClock::with(Tick{10}, timeline.now(), 60).origin);
  EXPECT_THAT(failures.lines(), testing::IsEmpty());
}

TEST_F(AuditingAnEarlyVerdict, ItIsWrongIfTheClockRanOn) {
  end_turn(Instant{});
  expect_complaint("was applied 6 ticks late");
}

TEST_F(AuditingAnEarlyVerdict, ItIsWrongIfTheClockStoodOnlyLater) {
  end_turn(MatchClock::with(Tick{13}, timeline.now(), 60).origin);
  expect_complaint("was applied 6 ticks late");
}

}  // namespace
}  // namespace tw::sim
