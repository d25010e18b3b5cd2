#include <gmock/gmock.h>

#include "tests/group/table.h"

namespace tw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Birth, StandbysGetTheSnapshotAndThenTheLog) {
  Table table(3);
  EXPECT_THAT(table.serving(), ElementsAre(1));
  for (const int seat : {2, 3}) {
    EXPECT_EQ(table.chair(seat).snapshot_content, table.state);
    EXPECT_EQ(table[seat].log().seating().seats.size(), 3U);
    EXPECT_LE(table[1].log().last() - table[seat].log().committed(), 4);
  }
}

TEST(Takeover, FollowsADeathByLittleMoreThanTheLease) {
  Table table(3);
  table.chair(1).running = false;
  const Duration outage = table.run_until_replaced(1);
  EXPECT_GE(outage, kLeaseMin - 16ms);
  EXPECT_LE(outage, kLeaseMin + 40ms);
  EXPECT_EQ(table[table.serving().at(0)].epoch(), Epoch{2});
}

TEST(Takeover, NeedsOneElectionWithFarStandbysOrFiveSeats) {
  for (const auto& [seats, one_way] : {std::pair{3, 75ms}, {5, 5ms}, {5, 75ms}}) {
    Table table(seats, one_way);
    table.chair(1).running = false;
    EXPECT_LT(table.run_until_replaced(1), 900ms);
    EXPECT_EQ(table[table.serving().at(0)].epoch(), Epoch{2});
  }
}

TEST(Takeover, DoesNotWaitForADeafAuthorityThatStandsAgain) {
  Table table(3, 50ms);
  table.cut(2, 1);
  table.cut(3, 1);
  EXPECT_LT(table.run_until_replaced(1), 700ms);
  EXPECT_EQ(table[table.serving().at(0)].epoch(), Epoch{2});
}

TEST(Takeover, PassesOverAFirstHeirThatIsLeavingAndIsNoSlower) {
  Table table(3);
  table[2].condition.leaving = true;
  while (table[2].log().last() != table[3].log().last()) table.run(1ms);
  table.chair(1).running = false;
  table.isolate(1);
  EXPECT_LE(table.run_until_replaced(1), kLeaseMin + 40ms);
  EXPECT_THAT(table.serving(), ElementsAre(3));
}

TEST(Takeover, GoesToTheMostCompleteLogWhateverItsRank) {
  Table table(3);
  table.cut(1, 2);
  table.run(60ms);
  const LogIndex committed = table[1].log().committed();
  table.chair(1).running = false;
  table.run_until_replaced(1);
  table.run(100ms);
  EXPECT_THAT(table.serving(), ElementsAre(3));
  EXPECT_EQ(table[2].log().epoch_at(committed), Epoch{1});
}

TEST(Lease, EndsBeforeAnyoneElseServes) {
  Table table(3);
  table.isolate(1);
  table.run(1s);
  EXPECT_THAT(table.serving(), testing::AllOf(testing::SizeIs(1), testing::Not(ElementsAre(1))));
  EXPECT_EQ(table.most_serving, 1U);
}

TEST(Lease, IsReleasedByAnAuthorityThatCanSendButNotHear) {
  Table table(3);
  table.cut(2, 1);
  table.cut(3, 1);
  EXPECT_LE(table.run_until_replaced(1), kLeaseMin + 60ms);
  EXPECT_EQ(table.most_serving, 1U);
}

TEST(Fence, AStandbyThatIsCutOffDisturbsNobody) {
  Table table(3);
  table.cut(1, 2);
  table.run(2s);
  table.cuts.clear();
  table.run(500ms);
  EXPECT_THAT(table.serving(), ElementsAre(1));
  EXPECT_EQ(table[2].epoch(), Epoch{1});
  EXPECT_LE(table[1].log().last() - table[2].log().last(), 1);
}

TEST(Fence, ADeposedAuthorityLosesWhatItWroteAlone) {
  Table table(3);
  table.isolate(1);
  table.run(100ms);
  const LogIndex alone = table[1].log().last();
  table.run(500ms);
  table.cuts.clear();
  table.run(200ms);
  EXPECT_EQ(table[1].leader(), nullptr);
  EXPECT_EQ(table[1].log().epoch_at(alone), Epoch{2});
}

TEST(Majority, AGroupCutApartWaitsAndThenResumes) {
  Table table(3);
  table.isolate(1);
  table.isolate(2);
  table.run(5s);
  EXPECT_THAT(table.serving(), IsEmpty());
  table.cuts.clear();
  EXPECT_LT(table.run_until_replaced(0), 500ms);
}

TEST(Handoff, DoesNotWaitForTheLease) {
  Table table(3);
  table[1].leader()->append(Record::Kind::kHandoff, {}, table.now);
  table[1].resign(table[3].self(), false, table.now);
  EXPECT_LE(table.run_until_replaced(1), 6 * table.one_way);
  EXPECT_THAT(table.serving(), ElementsAre(3));
}

TEST(Handoff, ToADeadHeirBecomesOneElection) {
  for (const int seats : {3, 4, 5}) {
    for (const bool leaving : {false, true}) {
      SCOPED_TRACE(testing::Message() << seats << " seats, leaving " << leaving);
      Table table(seats);
      table[1].condition.leaving = leaving;
      table.chair(3).running = false;
      table[1].resign(table[3].self(), false, table.now);
      EXPECT_LT(table.run_until_replaced(0), kLeaseMin + 60ms);
      EXPECT_EQ(table[table.serving().at(0)].epoch(), Epoch{2});
    }
  }
}

TEST(Seats, ADismissalThatCrossesANewInvitationIsIgnored) {
  Table table(3);
  const seat::Dismiss dismiss{table[1].log().committed()};
  table[3].wanted_again(table.now);
  for (const int seat : {2, 3}) table[seat].receive(RelayId{1}, dismiss, table.now, table.now);
  EXPECT_TRUE(table[2].dismissed());
  EXPECT_FALSE(table[3].dismissed());
}

TEST(Seats, AMemberIgnoresADismissalFromAnEarlierEpochOrLongUnread) {
  Table table(3);
  const seat::Dismiss stale{table[1].log().committed()};
  table[1].resign(table[2].self(), false, table.now);
  table.run(100ms);
  table[3].condition.leaving = true;
  table[3].receive(RelayId{1}, stale, table.now, table.now);
  EXPECT_FALSE(table[3].dismissed());
  const seat::Dismiss current{table[2].log().committed()};
  table[3].receive(RelayId{2}, current, table.now - 1s, table.now);
  EXPECT_FALSE(table[3].dismissed());
  table[3].receive(RelayId{2}, current, table.now, table.now);
  EXPECT_TRUE(table[3].dismissed());
}

TEST(Seats, ARemovedSeatIsDismissedEvenIfItMissesTheNews) {
  Table table(4);
  table.isolate(4);
  table[1].leader()->change_seats({table[1].self(), table[2].self(), table[3].self()}, table.now);
  table.run(1s);
  EXPECT_FALSE(table[4].dismissed());
  table.cuts.clear();
  table.run(500ms);
  EXPECT_TRUE(table[4].dismissed());
  EXPECT_THAT(table.serving(), ElementsAre(1));
}

TEST(Log, AStandbyBehindTheCutCatchesUpBySnapshot) {
  Table table(3);
  table.isolate(3);
  table.run(2s);
  table[1].log().cut_through(table[1].log().committed());
  table.state.assign(3000, 9);
  table.cuts.clear();
  table.run(300ms);
  EXPECT_EQ(table.chair(3).snapshot_content, table.state);
  EXPECT_LE(table[1].log().last() - table[3].log().last(), 1);
}

}  // namespace
}  // namespace tw
