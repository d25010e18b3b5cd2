// A listed relay whose own name resolves, on its machine alone, to a loopback address.
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

TEST(AnOwnAddress, OnLoopbackIsNotPassedToJoinedRelays) {
  Plan plan = europe(3);
  plan[0].joined = 1;
  World world(plan);
  const auto loopback = Address::from_v4({127, 0, 1, 1}, 0).ip;
  for (const Relay& relay : world.mesh().listed()) {
    const auto resolved = std::make_shared<Mesh>(world.mesh());
    Relay& self = *std::ranges::find(resolved->relays, relay.id, &Relay::id);
    self.address.ip = self.trunk_address.ip = loopback;
    const MockMesh::Machine& machine = world.machine(relay.id);
    ASSERT_FALSE(machine.plane->reload(resolved, machine.games, world.now()));
  }
  const auto is_misled = [&] {
    const auto view = world.machine(world.relay_at("london", 1)).plane->view();
    return std::ranges::any_of(view->mesh->listed(),
                               [&](const Relay& relay) { return relay.trunk_address.ip == loopback; });
  };
  const bool misled = world.run_until(is_misled, 10s).has_value();
  EXPECT_FALSE(misled);
}

}  // namespace
}  // namespace tw::test
