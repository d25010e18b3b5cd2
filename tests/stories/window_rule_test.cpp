// What the simulator takes from a log to excuse a lost tick, on logs that are written here.
#include <gtest/gtest.h>

#include "lab/sim/successions.h"
#include "lab/sim/true_clocks.h"
#include "match/entries.h"

namespace tw::sim {
namespace {

class WindowRule : public testing::Test {
 protected:
  static constexpr Verdict kRefusal{Fate::kTooLate, 10};

  void log(Record record, Summary summary, std::optional<Tick> refused = {}) {
    Bytes payload = encode(summary);
    if (refused) Writer{payload}(std::uint8_t{entry::kInFull}, Entry{entry::Judged{kRefusal, *refused}});
    record.payload = payload;
    const Bytes written = encode(record);
    const Bytes records = encode(ByteView{written});
    successions.overhear({.run = {.previous = last, .records = records}});
    last = {record.epoch, last.index + 1};
  }

  [[nodiscard]] Successions::Loss loss_of(Tick stamp) const {
    return successions.find_loss(0, InputSeq{50}, stamp, kRefusal, Epoch{2}).value();
  }

  Successions successions{9};
  Position last;
};

TEST_F(WindowRule, AnInheritedSealExcusesNoTickWhoseWindowWasOpen) {
  log({Epoch{1}}, {.head = {100}, .sealed = {100}});
  log({Epoch{2}}, {.head = {101}, .sealed = {100}}, Tick{95});
  EXPECT_EQ(loss_of(Tick{95}).closed, Tick{91});
}

TEST_F(WindowRule, ButItDoesThoseWhoseWindowsEndedWhileTheHeadLagged) {
  log({.epoch = {1}, .lag = 5}, {.head = {100}, .sealed = {100}});
  log({Epoch{2}}, {.head = {106}, .sealed = {100}}, Tick{95});
  EXPECT_EQ(loss_of(Tick{95}).closed, Tick{96});
}

TEST_F(WindowRule, ASlipCountsOnlyAsFarAsItFollowedTheArrivalAndWasNotRead) {
  const LocalClock machine;
  const Position inherited{Epoch{1}, LogIndex{5}};
  const Instant woke{4s};
  TrueClocks clocks;
  clocks.note({{{machine.read(Instant{}), 60}, {Epoch{1}, LogIndex{1}}}, &machine});
  clocks.note(
      {{{machine.read(Instant{2s}), 60}, {Epoch{2}, LogIndex{6}}}, &machine, machine.read(woke), woke});
  const auto slip_after = [&](Duration ago, LogIndex told_by) {
    return clocks.unread_slip({Epoch{2}, told_by}, inherited, machine.read(woke - ago));
  };
  EXPECT_EQ(slip_after(3s, {7}), 2s);
  EXPECT_EQ(slip_after(500ms, {7}), 500ms);
  EXPECT_EQ(slip_after(-1ms, {7}), 0s);
  EXPECT_EQ(slip_after(3s, {8}), 0s);
}

}  // namespace
}  // namespace tw::sim
