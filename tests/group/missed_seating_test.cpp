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

}  // namespace
}  // namespace tw
