#include <gmock/gmock.h>

#include "group/timing.h"
#include "tests/group/table.h"

namespace tw {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// How long support lasts on steady machines that are 10 ms apart.
constexpr Duration kSupport = 10ms + timing::kMarginMin;

template <class Kind>
int count_sent(const Table& table) {
  return table.sent[seat::Message{Kind{}}.index()];
}

TEST(Birth, StandbysGetTheSnapshotAndThenTheLog) {
  Table table(3);
  EXPECT_THAT(table.serving(), ElementsAre(1));
  for (const int seat : {2, 3}) {
    EXPECT_EQ(table[seat].snapshot_content, table.state);
    EXPECT_EQ(table[seat].log().seating().seats.size(), 3U);
    EXPECT_LE(table[1].log().last() - table[seat].log().committed(), 4);
  }
}

TEST(Takeover, FollowsADeathByTheSupportAndTwoRoundTrips) {
  Table table(3);
  table[1].running = false;
  const Duration outage = table.run_until_replaced(1);
  EXPECT_GE(outage, kSupport - 16ms);
  EXPECT_LE(outage, kSupport + 4 * table.one_way + 2ms);
  EXPECT_THAT(table.serving(), ElementsAre(2));
  EXPECT_EQ(table[2].group.epoch(), Epoch{2});
  EXPECT_LE(
      count_sent<seat::Doubt>(table) + count_sent<seat::VoteRequest>(table) + count_sent<seat::Vote>(table),
      12);
}

TEST(Takeover, FollowsANoticeOfDeathAtOnce) {
  for (const int seats : {3, 5}) {
    Table table(seats);
    table[1].running = false;
    const seat::Resign notice{{Epoch{1}, Tick{77}, seat::Release::Cause::kDeath}, Table::id(2)};
    for (int seat = 2; seat <= seats; ++seat) table[seat].receive(RelayId{1}, notice, table.now);
    EXPECT_LE(table.run_until_replaced(1), 3 * table.one_way + 2ms);
    EXPECT_EQ(table[2].group.release().head, Tick{77});

    for (int seat = 2; seat <= seats; ++seat) table[seat].receive(RelayId{1}, notice, table.now);
    table.run(1s);
    EXPECT_THAT(table.serving(), ElementsAre(2)) << "A notice that is repeated does nothing";
    EXPECT_EQ(table[2].group.epoch(), Epoch{2});
  }
}

TEST(Takeover, NeedsTheNoticeToReachOnlyOneStandby) {
  for (const int told : {2, 3}) {
    Table table(3);
    table[1].running = false;
    table[told].receive(RelayId{1}, seat::Resign{{.epoch = Epoch{1}}, Table::id(2)}, table.now);
    EXPECT_LE(table.run_until_replaced(1), 5 * table.one_way);
  }
}

TEST(Takeover, OfAMatchThatHangsOnALiveShardWaitsOutItsSupport) {
  Table table(3);
  table[1].ticking = false;
  table.run(timing::kProgressMax - 20ms);
  EXPECT_THAT(table.serving(), ElementsAre(1));
  EXPECT_LE(table.run_until_replaced(1), 200ms);
  EXPECT_EQ(table.most_serving, 1U);
}

TEST(Takeover, NeedsOneElectionWithFarStandbysOrFiveSeats) {
  for (const auto& [seats, one_way] : {std::pair{3, 75ms}, {5, 5ms}, {5, 75ms}}) {
    Table table(seats, one_way);
    table[1].running = false;
    EXPECT_LT(table.run_until_replaced(1), 900ms);
    EXPECT_EQ(table[table.serving().at(0)].group.epoch(), Epoch{2});
  }
}

TEST(Takeover, DoesNotWaitForADeafAuthorityThatStandsAgain) {
  Table table(3, 50ms);
  table.cut(2, 1);
  table.cut(3, 1);
  EXPECT_LT(table.run_until_replaced(1), 700ms);
  EXPECT_EQ(table[table.serving().at(0)].group.epoch(), Epoch{2});
}

TEST(Takeover, PassesOverAFirstHeirThatIsLeavingAndIsNoSlower) {
  Table table(3);
  table[2].group.condition.leaving = true;
  while (table[2].log().last() != table[3].log().last()) table.run(1ms);
  table[1].running = false;
  table.isolate(1);
  EXPECT_LE(table.run_until_replaced(1), kSupport + 40ms);
  EXPECT_THAT(table.serving(), ElementsAre(3));
}

TEST(Takeover, GoesToTheFirstHeirWhichFetchesTheLongestLog) {
  Table table(3);
  table.cut(1, 2);
  table.run(60ms);
  const LogIndex committed = table[1].log().committed();
  ASSERT_LT(table[2].log().last(), committed);
  table[1].running = false;
  table.run_until_replaced(1);
  EXPECT_THAT(table.serving(), ElementsAre(2));
  EXPECT_EQ(table[2].log().epoch_at(committed), Epoch{1});
}

TEST(Takeover, PassesOverAFirstHeirThatIsFarBehind) {
  Table table(3);
  table.cut(1, 2);
  table.run(3s);
  const LogIndex committed = table[1].log().committed();
  table[3].log().cut_through(table[3].log().committed() - 10);
  table[1].running = false;
  EXPECT_LE(table.run_until_replaced(1), kSupport + 40ms);
  EXPECT_THAT(table.serving(), ElementsAre(3));
  EXPECT_EQ(table[3].log().epoch_at(committed), Epoch{1});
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
  EXPECT_LE(table.run_until_replaced(1), 2 * kSupport + 20ms);
  EXPECT_EQ(table.most_serving, 1U);
}

TEST(Fence, AStandbyThatIsCutOffDisturbsNobody) {
  Table table(3);
  table.cut(1, 2);
  table.run(2s);
  table.cuts.clear();
  table.run(500ms);
  EXPECT_THAT(table.serving(), ElementsAre(1));
  EXPECT_EQ(table[2].group.epoch(), Epoch{1});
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

TEST(Fence, AnAuthorityThatMissedTwoSuccessionsIsToldAtOnce) {
  Table table(3);
  table.isolate(1);
  table.run(500ms);
  ASSERT_THAT(table.serving(), ElementsAre(2));
  table[3].running = false;
  table[2].resign(Table::id(3));
  table.run(100ms);
  table.cuts.clear();
  EXPECT_LE(table.run_until_replaced(3), 150ms);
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

TEST(Majority, IsNotMadeUpByThePledgeOfASeatThatHasGone) {
  Table table(3);
  table[2].seated = false;
  table[3].running = false;
  table.run(5s);
  EXPECT_EQ(table[1].leader(), nullptr);
}

TEST(Handoff, DoesNotWaitForTheLease) {
  Table table(3);
  table[1].resign(Table::id(3));
  EXPECT_LE(table.run_until_replaced(1), 6 * table.one_way);
  EXPECT_THAT(table.serving(), ElementsAre(3));
}

TEST(Handoff, ToADeadHeirBecomesOneElection) {
  for (const int seats : {3, 4, 5}) {
    for (const bool leaving : {false, true}) {
      SCOPED_TRACE(testing::Message() << seats << " seats, leaving " << leaving);
      Table table(seats);
      table[1].group.condition.leaving = leaving;
      table[3].running = false;
      table[1].resign(Table::id(3));
      EXPECT_LT(table.run_until_replaced(0), kSupport + 60ms);
      EXPECT_EQ(table[table.serving().at(0)].group.epoch(), Epoch{3}) << "The heir's, and one more";
    }
  }
}

TEST(Seats, ADismissalThatCrossesANewInvitationIsIgnored) {
  Table table(3);
  const seat::Dismiss dismiss{table[1].log().committed()};
  table[3].group.wanted_again(table.now);
  for (const int seat : {2, 3}) table[seat].receive(RelayId{1}, dismiss, table.now);
  EXPECT_TRUE(table[2].follower().dismissed());
  EXPECT_FALSE(table[3].follower().dismissed());
}

TEST(Seats, AnInvitationCountsThoughTheSeatStillThoughtThatItLed) {
  Table table(3);
  table[1].group.wanted_again(table.now);
  table[1].resign();
  table[1].receive(Table::id(2).relay, seat::Dismiss{table[1].log().last()}, table.now);
  EXPECT_FALSE(table[1].follower().dismissed());
}

TEST(Seats, AMemberIgnoresADismissalFromAnEarlierEpochOrLongUnread) {
  Table table(3);
  const seat::Dismiss stale{table[1].log().committed()};
  table[1].resign(Table::id(2));
  table.run(100ms);
  table[3].group.condition.leaving = true;
  table[3].receive(RelayId{1}, stale, table.now);
  EXPECT_FALSE(table[3].follower().dismissed());
  const seat::Dismiss current{table[2].log().committed()};
  table[3].receive(RelayId{2}, current, table.now - 1s);
  EXPECT_FALSE(table[3].follower().dismissed());
  table[3].receive(RelayId{2}, current, table.now);
  EXPECT_TRUE(table[3].follower().dismissed());
}

TEST(Seats, OneThatWouldObeyADismissalFromBeforeItWasSeatedDoesNotKnowItsSeat) {
  for (const bool told : {false, true}) {
    Table table(3);
    const SeatId newcomer = table.recruit(1, 4);
    Leader& leader = *table[1].leader();
    const seat::Dismiss old{table[1].log().committed()};
    if (!told) table.cut(1, 4);
    for (int step = 0; step < 2; ++step) {
      leader.change_seats({Table::id(1), Table::id(2), newcomer}, table.now);
      table.run(15ms);
    }
    ASSERT_TRUE(leader.may_change_seats());
    ASSERT_TRUE(leader.is_caught_up(*leader.find(newcomer)));
    EXPECT_EQ(leader.knows_its_seat(*leader.find(newcomer)), told);
    table[4].receive(RelayId{1}, old, table.now);
    EXPECT_EQ(table[4].follower().dismissed(), !told);
  }
}

TEST(Seats, NorDoesOneThatHasAnsweredASuccessorOnlyWithEarlierRecords) {
  Table table(3);
  const LogIndex inherited = table[3].log().last();
  table.isolate(3);
  table[1].resign(Table::id(2));
  table.run(50ms);
  Leader& leader = *table[2].leader();
  const Leader::Standby& standby = *leader.find(Table::id(3));
  seat::Ack ack;
  ack.epoch = table[2].group.epoch();
  ack.tag = standby.tag;
  ack.condition.fit = true;
  for (const LogIndex held : {inherited, table[2].log().last()}) {
    ack.index = held;
    leader.receive(RelayId{3}, ack, table.now);
    ASSERT_EQ(standby.held, held);
    EXPECT_EQ(leader.knows_its_seat(standby), held != inherited);
  }
}

TEST(Seats, AChangeTellsOfASlipThatNoTicksRecordHasYet) {
  Table table(3);
  Leader& leader = *table[1].leader();
  leader.note_slip();
  leader.change_seats({Table::id(1), Table::id(3), Table::id(2)}, table.now);
  const Position change = table[1].log().end();
  table.run(500ms);
  EXPECT_EQ(table[2].log().last_slip(), change);
}

TEST(Seats, ARemovedSeatIsDismissedEvenIfItMissesTheNews) {
  Table table(4);
  table.isolate(4);
  for (int step = 0; step < 2; ++step) {
    table[1].leader()->change_seats({Table::id(1), Table::id(2), Table::id(3)}, table.now);
    table.run(500ms);
  }
  EXPECT_FALSE(table[4].follower().dismissed());
  table.cuts.clear();
  table.run(500ms);
  EXPECT_TRUE(table[4].follower().dismissed());
  EXPECT_THAT(table.serving(), ElementsAre(1));
}

TEST(Seats, AChangeNeedsNeitherTheSeatThatGoesNorTheOneThatComes) {
  Table table(3);
  table[3].running = false;
  const std::vector<SeatId> seats{Table::id(1), Table::id(2), table.recruit(1, 4)};
  table[4].running = false;
  for (int step = 0; step < 2; ++step) {
    table[1].leader()->change_seats(seats, table.now);
    table.run(100ms);
    EXPECT_TRUE(table[1].leader()->may_change_seats());
    EXPECT_THAT(table.serving(), ElementsAre(1));
  }
  EXPECT_FALSE(table[2].log().seating().has(Table::id(3)));
}

TEST(Seats, ASuccessorChangesNoneUntilARecordOfItsOwnHasCommitted) {
  Table table(3);
  table[1].running = table[2].ticking = false;
  for (int waited = 0; waited < 1000 && table[2].leader() == nullptr; ++waited) table.run(1ms);
  ASSERT_NE(table[2].leader(), nullptr);
  ASSERT_LE(table[2].log().seating().revision, table[2].log().committed());
  EXPECT_FALSE(table[2].leader()->may_change_seats());
  table[2].ticking = true;
  table.run(50ms);
  EXPECT_TRUE(table[2].leader()->may_change_seats());
}

TEST(Seats, ARecruitThatMissedItsSeatingStillVotes) {
  Table table(3);
  const std::vector<SeatId> seats{Table::id(1), Table::id(2), table.recruit(1, 4)};
  table.cut(1, 4);
  table[1].leader()->change_seats(seats, table.now);
  table.run(30ms);
  table[1].running = false;
  EXPECT_LE(table.run_until_replaced(1), 2 * kSupport);
}

TEST(Seats, ARecruitThatMissedItsSeatingIsNotDismissedWhileItIsNeeded) {
  Table table(4);
  const SeatId recruit = table.recruit(1, 5);
  table.cut(1, 5);
  for (int step = 0; step < 2; ++step) {
    table[1].leader()->change_seats({Table::id(1), Table::id(2), Table::id(3)}, table.now);
    table.run(50ms);
  }
  table[1].leader()->change_seats({Table::id(1), Table::id(2), recruit}, table.now);
  table.run(6ms);
  table[1].running = table[4].running = false;
  EXPECT_LE(table.run_until_replaced(1), 1s);
  EXPECT_FALSE(table[5].follower().dismissed());
}

TEST(Seats, OneThatMissedAChangeStillAnswersItsNewPeerWhenTheFirstAnswerIsLost) {
  for (Duration outage = 20ms; outage <= 400ms; outage += 20ms) {
    Table table(3);
    const std::vector<SeatId> seats{Table::id(1), Table::id(2), table.recruit(1, 4)};
    table.isolate(2);
    for (int step = 0; step < 2; ++step) {
      table[1].leader()->change_seats(seats, table.now);
      table.run(300ms);
    }
    table[1].running = table[3].running = false;
    table.cuts.clear();
    table.cut(2, 4);
    table.run(outage);
    table.cuts.clear();
    EXPECT_LE(table.run_until_replaced(1), 1s) << to_ms(outage) << " ms";
  }
}

TEST(Seats, OneThatDiedDuringItsAuthoritysStallIsNotTakenToBeCaughtUp) {
  Table table(3);
  table[1].running = table[2].running = table[3].running = false;
  table.run(2s);
  table[1].leader()->append(Record::Kind::kPlay, {}, table.now);
  const Leader::Standby& standby = *table[1].leader()->find(Table::id(3));
  table[1].running = true;
  table.run(1ms);
  EXPECT_FALSE(table[1].leader()->is_caught_up(standby));
}

TEST(Log, AStandbyBehindTheCutCatchesUpBySnapshot) {
  Table table(3);
  table.isolate(3);
  table.run(2s);
  table[1].log().cut_through(table[1].log().committed());
  table.state.assign(3000, 9);
  table.cuts.clear();
  table.run(300ms);
  EXPECT_EQ(table[3].snapshot_content, table.state);
  EXPECT_LE(table[1].log().last() - table[3].log().last(), 1);
}

}  // namespace
}  // namespace tw
