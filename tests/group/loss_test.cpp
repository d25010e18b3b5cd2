// What lost datagrams cost a group, in round trips.
#include <gmock/gmock.h>

#include "tests/group/table.h"

namespace tw {
namespace {

using testing::ElementsAre;

constexpr Duration kOneWay = 20ms;
/// The rewind window.
constexpr Duration kWaitMax = 150ms;

/// Runs until seat 1 has written a record, which does not reach `seats`.
void lose_a_record(Table& table, std::initializer_list<int> seats) {
  const auto cuts = table.cuts;
  for (const int seat : seats) table.cut(1, seat);
  const LogIndex last = table[1].log().last();
  while (table[1].log().last() == last) table.run(1ms);
  table.cuts = cuts;
}

TEST(Loss, OnceARecordIsLostTheNextAppendMendsEachGap) {
  Table table(3, kOneWay);
  lose_a_record(table, {2});
  table.run(200ms);
  lose_a_record(table, {2, 3});
  const LogIndex lost = table[1].log().last();
  table.run(2 * kOneWay + 20ms);
  EXPECT_GT(table[1].log().committed(), lost);
}

TEST(Loss, AGapJustAfterARepairIsMendedInARoundTripHoweverLongTheSupport) {
  Table table(3, kOneWay);
  table[3].running = false;
  // A stall lengthens the support, and the records are too large to be repeated unasked.
  table[1].running = table[2].running = false;
  table.run(140ms);
  table[1].running = table[2].running = true;
  table.run(500ms);
  for (int gap = 0; gap < 3; ++gap) {
    table.cut(1, 2);
    const LogIndex lost = table[1].leader()->append(Record::Kind::kPlay, Bytes(2000), table.now);
    table.cuts.clear();
    const Instant lost_at = table.now;
    while (table[1].log().committed() < lost && table.now < lost_at + 2s) table.run(1ms);
    EXPECT_LE(table.now - lost_at, 4 * kOneWay + 20ms) << "gap " << gap;
  }
}

TEST(Loss, OnAFullLinkWhatFollowedAGapIsNotSentAgain) {
  Table table(3, kOneWay);
  table[3].running = false;
  table.run(500ms);
  table.links_are_full = true;
  table.record_bytes_sent = 0;
  table.cut(1, 2);
  LogIndex last = table[1].leader()->append(Record::Kind::kPlay, Bytes(900), table.now);
  table.cuts.clear();
  for (int count = 0; count < 3; ++count)
    last = table[1].leader()->append(Record::Kind::kPlay, Bytes(900), table.now);
  table.run(4 * kOneWay + 20ms);
  EXPECT_GE(table[1].log().committed(), last);
  EXPECT_LT(table.record_bytes_sent, 6 * 900U);
}

TEST(Loss, AppendsThatDoNotFitHoldBackNoElection) {
  Table table(3, kOneWay);
  table.cut(2, 1);
  table.cut(3, 1);
  // Two, because one standby gets its records in pairs.
  for (int record = 0; record < 2; ++record) lose_a_record(table, {2, 3});
  EXPECT_LE(table.run_until_replaced(1), kWaitMax + 5 * kOneWay + 5ms);
  EXPECT_EQ(table.most_serving, 1);
}

TEST(Loss, AVoterWithAShorterLogCostsASuccessorNoRoundTrip) {
  for (const int behind : {1, 5}) {
    Table table(3, kOneWay);
    for (int record = 0; record < behind; ++record) lose_a_record(table, {3});
    table.run(kOneWay + 1ms);
    table[1].running = false;
    table.isolate(1);
    while (table[2].leader() == nullptr) table.run(1ms);
    EXPECT_LE(table.run_until_replaced(1), 2 * kOneWay + 2ms) << behind << " records behind";
  }
}

TEST(Loss, ACandidateThatCannotWinKeepsAVoterFromItsAuthorityForOneRound) {
  Duration longest{};
  for (Duration cut = 100ms; cut <= 300ms; cut += 4ms) {
    Table table(4, 2ms);
    table[3].running = false;
    table.cut(1, 2);
    table.run(cut);
    table.cuts.clear();
    const Instant healed = table.now;
    const LogIndex written = table[1].log().last();
    while (table[2].log().committed() <= written && table.now < healed + 5s) table.run(1ms);
    longest = std::max(longest, table.now - healed);
  }
  EXPECT_LE(longest, 2 * kWaitMax);
}

TEST(Loss, VotesForASeatThatHasVotedForAnotherAreNotWaitedOut) {
  Table table(5, 20ms);
  table[1].resign(Table::id(2));
  // Before that news, seat 2 hears seat 3 stand.
  table[3].receive(Table::id(2).relay, seat::Vote{{.from = Table::id(2).token, .epoch = Epoch{2}}},
                   table.now);
  table[2].receive(Table::id(3).relay, seat::VoteRequest{{.from = Table::id(3).token, .epoch = Epoch{2}}},
                   table.now);
  EXPECT_LE(table.run_until_replaced(1), 10 * table.one_way);
  EXPECT_EQ(table.most_serving, 1);
}

TEST(Loss, AnElectionThatOnlyTheDeadAuthorityCouldCompleteIsGivenUp) {
  Table table(4, 20ms);
  table[1].running = false;
  table.run(20ms);
  // Seat 4 votes for 3, which has voted for 2.
  for (const auto& [voter, candidate] : {std::pair{3, 2}, {4, 3}}) {
    const SeatId id = Table::id(candidate);
    table[voter].receive(id.relay, seat::VoteRequest{{.from = id.token, .epoch = Epoch{2}}}, table.now);
  }
  EXPECT_LE(table.run_until_replaced(1), 100ms + 9 * table.one_way);
}

TEST(Loss, OfTwoCandidatesThatSplitTheVotesTheLaterInOrderYields) {
  Table table(5, 20ms);
  table[1].running = false;
  table.run(20ms);
  for (const auto& [voter, candidate] : {std::pair{4, 2}, {5, 3}}) {
    const SeatId id = Table::id(candidate);
    table[voter].receive(id.relay, seat::VoteRequest{{.from = id.token, .epoch = Epoch{2}}}, table.now);
  }
  EXPECT_LE(table.run_until_replaced(1), 100ms + 6 * table.one_way);
  EXPECT_THAT(table.serving(), ElementsAre(2));
  EXPECT_EQ(table[2].group.epoch(), Epoch{2});
}

TEST(Loss, OfTwoCandidatesThatDisagreeOnTheLastAuthorityOnlyOneYields) {
  Table table(3, 20ms);
  table.isolate(1);
  table.run(2s);
  ASSERT_THAT(table.serving(), ElementsAre(2));
  table[2].running = false;
  if (table[1].leader() != nullptr) table[1].resign();
  table.run(2s);
  table.cuts.clear();
  table.run(table.one_way + 1ms);
  // This makes each stand, and counts for neither, since they lack the end of its log.
  const seat::Vote vote{{.from = Table::id(2).token, .epoch = Epoch{9}, .end = {Epoch{8}}}};
  for (const int seat : {1, 3}) table[seat].receive(Table::id(2).relay, vote, table.now);
  table.run_until_replaced(2);
  EXPECT_THAT(table.serving(), ElementsAre(3));
  EXPECT_EQ(table[3].group.epoch(), vote.standing.epoch);
}

TEST(Loss, F922OfTwoCandidatesThatDisagreeOnTheSuccessionOneYields) {
  Table table(3, 20ms);
  table.cut(1, 2);
  table[1].leader()->change_seats({Table::id(1), Table::id(3), Table::id(2)}, table.now);
  table.run(table.one_way + 1ms);
  table[1].running = false;
  const seat::Vote vote{{.from = Table::id(1).token, .epoch = Epoch{9}, .end = {Epoch{8}}}};
  for (const int seat : {2, 3}) table[seat].receive(Table::id(1).relay, vote, table.now);
  table.run_until_replaced(1);
  EXPECT_THAT(table.serving(), ElementsAre(3));
  EXPECT_EQ(table[3].group.epoch(), vote.standing.epoch);
}

TEST(Loss, F922NorDoTheyStandAgainAndAgain) {
  for (Duration one_way = 1ms; one_way < 60ms; one_way += 4ms) {
    Table table(3, one_way);
    table.cut(1, 2);
    table[1].leader()->change_seats({Table::id(1), Table::id(3), Table::id(2)}, table.now);
    table[1].running = false;
    EXPECT_LT(table.run_until_replaced(1), 1s) << to_ms(one_way);
  }
}

TEST(Loss, ACandidateThatWaitsOutALongPledgeKeepsItsVoters) {
  Table table(3, 5ms);
  // A long silence on one trunk lengthens that pair's support alone.
  table.cut(1, 2);
  table.run(200ms);
  table.cuts.clear();
  table.run(200ms);
  table.cut(1, 3);
  table.cut(3, 1);
  table[3].receive(Table::id(2).relay, seat::VoteRequest{{.from = Table::id(2).token, .epoch = Epoch{2}}},
                   table.now);
  const int doubts = table.sent[seat::Message{seat::Doubt{}}.index()];
  table.run_until_replaced(1);
  EXPECT_THAT(table.serving(), ElementsAre(2));
  EXPECT_EQ(table.sent[seat::Message{seat::Doubt{}}.index()], doubts);
}

TEST(Loss, AnAuthorityThatLeavesABadLineLetsItsOnlyStandbyWin) {
  Table table(3, 5ms);
  table[3].running = false;
  lose_a_record(table, {2});
  table[1].resign();
  EXPECT_LE(table.run_until_replaced(1), kWaitMax);
}

TEST(Loss, AHandoffOutlastsABurst) {
  Table table(3, 5ms);
  table.isolate(1);
  table[1].resign(Table::id(2));
  table.run(60ms);
  table.cuts.clear();
  EXPECT_LE(table.run_until_replaced(1), 40ms);
  EXPECT_THAT(table.serving(), ElementsAre(2));
}

TEST(Loss, AVoterWhoseLogGrowsAfterItsDoubtCostsNoSecondElection) {
  Table table(3, 5ms);
  table.isolate(1);
  table[1].leader()->append(Record::Kind::kPlay, {}, table.now, true);
  table.run(60ms);
  const Position held = table[3].log().end();
  const Log::Run late = table[1].log().run_from(held.index + 1, Group::kRunBytesMax);
  table[3].receive(RelayId{1}, seat::Append{{.epoch = Epoch{1}}, 0, {held, late.bytes}}, table.now);
  const Position grown = table[3].log().end();
  ASSERT_GT(grown, held);
  ASSERT_FALSE(table[2].log().contains(grown));
  EXPECT_LE(table.run_until_replaced(1), kWaitMax);
  ASSERT_THAT(table.serving(), ElementsAre(2));
  EXPECT_EQ(table[2].group.epoch(), Epoch{2});
  EXPECT_TRUE(table[2].log().contains(grown));
}

}  // namespace
}  // namespace tw
