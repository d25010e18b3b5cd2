// Relays that pass a match on, and go by what is no longer so.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

TEST(StaleNews, AStandbyPassesItsPlayerOnPastADeadTrunk) {
  Stage stage(prop_region({}, 3));
  const MatchId match = stage.open(stage.lobby(2));
  const Node authority = stage.seat(match, 0);
  const Node way_in = stage.seat(match, 2);
  for (const Node other : {authority, stage.seat(match, 1)})
    fault::cut(stage, stage.guests[0].node(), other, kForGood);
  stage.run_for(3s);
  ASSERT_LT(stage.longest_wait_ms(1s), 200);
  ASSERT_EQ(stage.seat(match, 0), authority);
  fault::cut(stage, way_in, authority, kForGood);
  const std::int64_t wait_ms = stage.longest_wait_ms(12s);
  EXPECT_LT(wait_ms, 1000);
}

}  // namespace
}  // namespace tw::sim
