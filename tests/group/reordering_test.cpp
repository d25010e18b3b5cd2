// What an authority makes of answers that come late.
#include <gmock/gmock.h>

#include "tests/group/table.h"

namespace tw {
namespace {

void answer_as_second_seat(Table& table, const seat::Condition& condition) {
  Leader& leader = *table[1].leader();
  const seat::Ack ack{table[1].group.epoch(), leader.find(Table::id(2))->tag, true, {}, condition};
  leader.receive(RelayId{2}, decode<seat::Ack>(encode(ack)).value(), table.now);
}

TEST(Reordering, AnAnswerFromBeforeASeatsSnapshotIsNoDivergence) {
  Table table(3);
  table.run(10s);
  answer_as_second_seat(table, {.linked_players = 32});
  const Leader& leader = *table[1].leader();
  EXPECT_FALSE(leader.saw_divergence());
  EXPECT_FALSE(leader.wants_snapshot());
  EXPECT_TRUE(leader.is_proven_fit(*leader.find(Table::id(2))));

  answer_as_second_seat(table, {.linked_players = 32, .diverged = true});
  EXPECT_TRUE(leader.saw_divergence());
  EXPECT_TRUE(leader.wants_snapshot());
  EXPECT_EQ(leader.find(Table::id(2))->condition.linked_players, 32);
}

}  // namespace
}  // namespace tw
