#include <gtest/gtest.h>

#include "tests/group/table.h"

namespace tw {
namespace {

/// Seat 3 is cut off just as seat 4 begins to replace seat 2, and comes back to find no authority.
TEST(AMissedSeating, CostsNoSecondElection) {
  for (Duration phase = 0ms; phase < 200ms; phase += 10ms) {
    Table table(3);
    table[2].running = false;
    const SeatId recruit = table.recruit(1, 4);
    table.isolate(3);
    table[1].leader()->change_seats({Table::id(1), recruit, Table::id(3)}, table.now);
    table.run(4s + phase);
    table.cuts.clear();
    table.run(1s);
    ASSERT_EQ(table.serving().size(), 1U);
    EXPECT_EQ(table[3].group.epoch().value, 2U) << to_ms(phase);
  }
}

/// Only seat 6 hears that it is to replace seat 5. It misses the next election, and ranks high in the one
/// after, by the seating that it knows.
TEST(ASeatingThatWasNeverCommitted, DrawsNoVoteToItsNewcomer) {
  for (Duration phase = 0ms; phase < 200ms; phase += 20ms) {
    Table table(5);
    const SeatId recruit = table.recruit(1, 6);
    for (const int seat : {2, 3, 4, 5}) table.cut(1, seat);
    table[1].leader()->change_seats({Table::id(1), recruit, Table::id(2), Table::id(3), Table::id(4)},
                                    table.now);
    table.run(10ms);
    ASSERT_TRUE(table[6].log().seating().has(recruit));
    table[1].running = false;
    table.isolate(6);
    table.run_until_replaced(1);
    table.cuts.clear();
    table.run(phase);
    ASSERT_EQ(table.serving(), std::vector{2});
    ASSERT_FALSE(table[3].log().seating().has(recruit));

    const Epoch before = table[2].group.epoch();
    table[2].running = false;
    table.run_until_replaced(2);
    EXPECT_EQ(table.serving(), std::vector{3}) << to_ms(phase);
    EXPECT_EQ(table[3].group.epoch().value, before.value + 1) << to_ms(phase);
  }
}

}  // namespace
}  // namespace tw
