#include <gmock/gmock.h>

#include "tests/recording/studio.h"

namespace tw::recording {
namespace {

using testing::ElementsAre;

class Taping : public testing::Test {
 protected:
  void play(int records, std::size_t payload_bytes = 10) {
    for (; records > 0; --records) {
      append(log, Record::Kind::kPlay, Bytes(payload_bytes));
      tape.follow(log, false);
      log.cut_through(log.committed() - 96);
    }
  }

  [[nodiscard]] std::vector<Span> spans() const {
    std::vector<Span> all(cuts.size());
    std::ranges::transform(cuts, all.begin(), [](const Cut& cut) { return cut.label.span; });
    return all;
  }

  Log log;
  std::vector<Cut> cuts;
  Tape tape{recorded_id(1), {}, log, false, [this](Cut cut) { cuts.push_back(std::move(cut)); }};
};

TEST(Mark, IsOnAnIdOnlyIfItWasAskedFor) {
  EXPECT_FALSE(is_recorded({}));
  EXPECT_TRUE(is_recorded(marked({}, true)));
  EXPECT_FALSE(is_recorded(marked(marked({}, true), false)));
}

TEST_F(Taping, CutsAtBlocksAndEndsWhenTheLogCloses) {
  play(600);
  append(log, Record::Kind::kClosed, encode(log.committed()));
  play(40);
  tape.flush(log);
  EXPECT_THAT(spans(), ElementsAre(Span{0, 1}, Span{1, 256}, Span{256, 512}, Span{512, 603}));
  EXPECT_TRUE(cuts.back().label.last);
}

TEST_F(Taping, ReachesTheConclusionThoughNoAppendHasToldOfItsCommit) {
  play(254);
  const Record undecided{Epoch{1}, Record::Kind::kPlay};
  for (int count = 0; count < 5; ++count) ASSERT_TRUE(log.append(undecided, encode(undecided)));
  const Bytes conclusion = encode(log.last());
  const Record closing{Epoch{1}, Record::Kind::kClosed, conclusion};
  ASSERT_TRUE(log.append(closing, encode(closing)));
  tape.follow(log, false);
  EXPECT_EQ(spans().back(), (Span{256, 260}));
  EXPECT_TRUE(cuts.back().label.last);
}

TEST_F(Taping, NeverTakesARecordThatMayYetBeUndone) {
  play(20);
  const Record doubtful{Epoch{1}, Record::Kind::kPlay};
  ASSERT_TRUE(log.append(doubtful, encode(doubtful)));
  tape.flush(log);
  EXPECT_EQ(spans().back(), (Span{1, 21}));
  EXPECT_FALSE(cuts.back().label.last);
}

TEST_F(Taping, CutsWhenTheSeatsChangeAndKeepsTheirTokensOut) {
  play(3, 0);
  append(log, Record::Kind::kSeats, encode(Seating{log.last() + 1, {{RelayId{1}, SeatToken{0xabcdef}}}}));
  tape.follow(log, true);
  EXPECT_EQ(spans().back(), (Span{1, 5}));
  EXPECT_EQ(*cuts.back().items, Bytes(4));
  EXPECT_TRUE(cuts.back().leading);
}

TEST_F(Taping, GoesOnFromASnapshot) {
  play(100);
  log.restart_after(LogIndex{700}, Epoch{1}, {});
  play(100);
  EXPECT_THAT(spans(), ElementsAre(Span{0, 1}, testing::Field(&Span::first, 1), Span{701, 768}));
}

TEST_F(Taping, BoundsAPieceWhateverTheRecordsHold) {
  play(100, 1000);
  play(3, 50'000);
  play(100, 1000);
  tape.flush(log);
  EXPECT_EQ(reach(spans(), 0), 204U);
  for (const Cut& cut : cuts) {
    const bool single = cut.label.span.end - cut.label.span.first == 1;
    EXPECT_LE(cut.items->size(), single ? kSectionBytesMax : Tape::kPieceBytesMax + 3);
  }
}

TEST_F(Taping, GivesANewSeatOnlyWhatItSkipsAndIsNotPlaced) {
  play(600);
  cuts.erase(cuts.begin() + 1);
  const Sheaf handed = tape.unplaced_through(LogIndex{590}, log);
  cuts.clear();
  EXPECT_EQ(tape.unplaced_through(LogIndex{590}, log), handed);
  Tape heir(recorded_id(1), {}, Log{}, false, [this](Cut cut) { cuts.push_back(std::move(cut)); });
  for (int copy = 0; copy < 2; ++copy) heir.inherit(handed.pieces);
  EXPECT_THAT(spans(), ElementsAre(Span{0, 1}, Span{256, 512}, Span{512, 601}));
}

TEST_F(Taping, GivesWhatOneSheafCannotHoldInOthers) {
  play(3000, 1000);
  std::vector<Cut> inherited;
  Tape heir(recorded_id(1), {}, Log{}, false, [&](Cut cut) { inherited.push_back(std::move(cut)); });
  int sheaves = 1;
  for (Sheaf sheaf = tape.unplaced_through(LogIndex{3000}, log);; ++sheaves) {
    EXPECT_LE(sheaf.pieces.size(), Tape::kHandedBytesMax + 2 * Tape::kPieceBytesMax);
    heir.inherit(sheaf.pieces);
    if (sheaf.more_from == 0) break;
    sheaf = tape.unplaced_between(sheaf.more_from, LogIndex{3000}, log);
  }
  EXPECT_EQ(sheaves, 3);
  cuts = std::move(inherited);
  EXPECT_EQ(reach(spans(), 0), 3001U);
}

}  // namespace
}  // namespace tw::recording
