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

TEST(Saving, NoLookUpSaysEndingOnceAnotherHasSaidSaved) {
  World world(europe(8));
  const reply::Created created = world.create("london");
  const RelayId authority = created.seats.front().id;
  std::vector<RelayId> homes = world.homes_of(created.match);
  std::erase(homes, authority);
  // The authority does not hear from the only two that take the result.
  for (const Relay& relay : world.mesh().relays) {
    if (relay.id != homes[0] && relay.id != homes[1]) world.machine(relay.id).disk_delay = 8s;
  }
  ASSERT_TRUE(is<reply::Ending>(world.ask(authority, request::End{created.match})));
  for (const Relay& relay : world.mesh().relays) {
    if (relay.id == homes[0] || relay.id == homes[1]) continue;
    for (const RelayId home : std::span(homes).first(2)) world.machine(home).out_of_reach.insert(relay.id);
  }
  world.run_for(500ms);
  ASSERT_TRUE(is<reply::Saved>(world.ask(homes[0], request::LookUp{created.match})));
  EXPECT_FALSE(is<reply::Live>(world.ask(authority, request::LookUp{created.match})));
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
