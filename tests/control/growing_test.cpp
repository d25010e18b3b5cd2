// What a mesh denies while relays are being added to it.
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

/// Every relay takes the new file at once.
void grow(World& world, std::size_t sites, std::size_t relays_each) {
  const std::vector<Relay> old = world.mesh().relays;
  Plan plan = europe(sites);
  for (MockMesh::SitePlan& site : plan) site.relays = relays_each;
  world.rewrite_mesh(plan);
  for (const Relay& relay : old) world.reload(relay.id);
}

/// Asks about each of them twice a second.
int denials(World& world, RelayId via, const std::vector<MatchId>& matches, Duration span) {
  int count = 0;
  for (const Instant end = world.now() + span; world.now() < end; world.run_for(500ms)) {
    for (const MatchId& match : matches) {
      world.ask(via, request::LookUp{match},
                [&](const Reply& reply) { count += is<reply::NoSuchMatch>(reply) ? 1 : 0; });
    }
  }
  world.run_for(kRequestTimeout);
  return count;
}

TEST(Growing, FromTwoRelaysToFortyDeniesNoSavedResult) {
  World world(europe(2));
  std::vector<MatchId> matches;
  for (int count = 0; count < 20; ++count) matches.push_back(world.play());
  // They are as slow to hand their results on as if they had millions.
  for (const Relay& relay : world.mesh().relays) world.machine(relay.id).disk_delay = 4s;
  grow(world, 5, 8);
  const int count = denials(world, world.relay_at("paris"), matches, 6s);
  EXPECT_EQ(count, 0);
}

TEST(Growing, WhileAMatchsOnlySiteIsMuteDoesNotDenyIt) {
  World world(europe(3));
  request::Create lobby = world.lobby_in("london");
  lobby.sites = {"london"};
  std::vector<MatchId> matches;
  for (int count = 0; count < 48; ++count)
    matches.push_back(std::get<reply::Created>(world.ask(world.any(), lobby)).match);
  world.run_for(2s);
  const RelayId asked = world.relay_at("paris");
  world.machine(world.relay_at("london")).mute = true;
  grow(world, 3, 3);
  const int count = denials(world, asked, matches, 4s);
  EXPECT_EQ(count, 0);
}

TEST(Growing, AsAnOrderIsOnItsWayDoesNotSayThatItDidNothing) {
  World world(europe(3));
  request::Create lobby = world.lobby_in("london");
  lobby.sites = {"london"};
  std::vector<MatchId> matches(24);
  std::ranges::generate(matches,
                        [&] { return std::get<reply::Created>(world.ask(world.any(), lobby)).match; });
  world.run_for(2s);
  world.machine(world.relay_at("london")).mute = true;
  std::size_t unknown = 0;
  for (const MatchId& match : matches) {
    world.ask(world.relay_at("paris"), request::Order{match, {}},
              [&](const Reply& reply) { unknown += is<reply::OutcomeUnknown>(reply) ? 1 : 0; });
  }
  world.run_for(300ms);
  world.rewrite_mesh({{"amsterdam", 3}, {"paris", 3}});
  for (const char* site : {"amsterdam", "paris"}) world.reload(world.relay_at(site));
  world.run_for(kRequestTimeout);
  EXPECT_EQ(unknown, matches.size());
}

}  // namespace
}  // namespace tw::test
