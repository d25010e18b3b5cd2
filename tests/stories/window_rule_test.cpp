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

TEST_F(WindowRule, ASlipCountsOnlyForTicksThatWereClosedBeforeIt) {
  log({Epoch{1}}, {.head = {100}, .sealed = {91}});
  log({Epoch{2}}, {.head = {120}, .sealed = {111}}, Tick{111});
  log({.epoch = {2}, .slipped = true}, {.head = {152}, .sealed = {143}}, Tick{112});
  EXPECT_EQ(loss_of(Tick{111}).later_slip, LogIndex{3});
  EXPECT_FALSE(loss_of(Tick{112}).later_slip);
}

TEST_F(WindowRule, AndOnlyIfTheClockWasNotReadBeforeIt) {
  TrueClocks clocks;
  TrueClocks::Reading first;
  first.kept.last_record = {Epoch{2}, LogIndex{2}};
  clocks.note(first);
  EXPECT_TRUE(clocks.precedes_readings({Epoch{2}, LogIndex{3}}));
  EXPECT_FALSE(clocks.precedes_readings({Epoch{2}, LogIndex{4}}));
}

}  // namespace
}  // namespace tw::sim
