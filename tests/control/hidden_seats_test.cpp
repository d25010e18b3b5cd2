// A mesh remembers that it has had joined entry relays.
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

bool all_hide_seats(World& world) {
  return std::ranges::all_of(world.mesh().relays, [&](const Relay& relay) {
    return world.machine(relay.id).plane->view()->mesh->hide_seats.value_or(false);
  });
}

TEST(HiddenSeats, F873OutlastTheEntryRelaysAndReachRelaysThatNeverSawOne) {
  Plan plan = europe(3);
  plan[0].joined = 1;
  World world(plan);
  world.run_for(5s);
  for (const Relay& relay : world.mesh().relays)
    EXPECT_EQ(world.machine(relay.id).plane->view()->mesh->hide_seats, std::nullopt);

  plan[1].joined = 1;
  plan[1].joined_are_entries = true;
  world.rewrite_mesh(plan);
  ASSERT_TRUE(world.run_until([&] { return all_hide_seats(world); }, 3s));
  world.kill(world.relay_at(plan[1].city, 1));
  world.run_for(2 * kJoinedForgottenAfter);

  plan = europe(4);
  plan[0].joined = 2;
  world.rewrite_mesh(plan);
  for (const Relay& relay : world.mesh().listed()) {
    world.kill(relay.id);
    world.start(relay.id);
  }
  EXPECT_TRUE(world.run_until([&] { return all_hide_seats(world); }, 10s));
}

}  // namespace
}  // namespace tw::test
