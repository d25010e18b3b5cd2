// How many disks a saved result is on, and when it is not saved though it could be.
#include "tests/base/known_bug.h"
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

TEST(Saving, AMeshOfOneSiteKeepsAResultOnTwoOfItsThreeDisks) {
  World world({{"london", 3}});
  const MatchId match = world.play();
  world.run_for(30s);
  ASSERT_GE(world.copies_of(match), 1U);
  EXPECT_GE(world.copies_of(match), 2U);
}

TEST(Saving, GoesOnWhileThreeSitesAreUpThoughFourHomesAreDown) {
  World world(europe(7));
  const auto is_seat = [&](const MatchId& match, RelayId relay) {
    return std::ranges::count(world.shards().matches().at(match).whereabouts.seats, relay) > 0;
  };
  // A match with only one seat among its homes.
  MatchId match;
  std::vector<RelayId> others;
  for (int tries = 0; others.size() != 4; ++tries) {
    ASSERT_LT(tries, 500);
    match = world.create("london").match;
    others = world.homes_of(match);
    std::erase_if(others, [&](RelayId home) { return is_seat(match, home); });
  }
  for (const RelayId home : others) world.kill(home);
  world.run_for(2s);
  ASSERT_TRUE(is<reply::Ending>(world.ask(world.any(), request::End{match})));
  const bool saved = world.is_saved_within(match, 30s);
  KNOWN_BUG("K32") EXPECT_TRUE(saved);
  for (const RelayId home : others) world.start(home);
  EXPECT_TRUE(world.is_saved_within(match, 10s));
}

}  // namespace
}  // namespace tw::test
