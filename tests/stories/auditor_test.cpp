// The simulator's auditor, on traffic that is written by hand.
#include "lab/sim/auditor.h"

#include <gmock/gmock.h>

#include "match/entries.h"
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

}  // namespace
}  // namespace tw::sim
