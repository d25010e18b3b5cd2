#include "tests/control/fixture.h"

namespace tw::test {
namespace {

TEST(Admission, ABurstIsSpreadOverASitesRelaysAndThreads) {
  World world({{"london", 3, 4}, {"amsterdam", 1, 4}, {"paris", 1, 4}, {"frankfurt", 1, 4}});
  const Instant began = world.now();
  EXPECT_EQ(created_in(world.surge("london", 2000)), 2000);
  EXPECT_LT(world.now() - began, 1s);
  EXPECT_EQ(world.led_at("london"), 2000);
  world.run_for(200ms);
  for (std::size_t nth = 0; nth < 3; ++nth) {
    for (const report::Load& lane : world.status(world.relay_at("london", nth)).shards) {
      EXPECT_NEAR(lane.leading, 2000.0 / 12, 20);
    }
  }
}

TEST(Admission, AFullSiteSpillsAndAFullMeshRefusesAtOnce) {
  World world(europe(3));
  world.shards().match_cost = 0.02;
  world.shards().standby_cost = 0.005;
  bool refusing = false;
  for (int count = 0; count < 200; ++count) {
    const Instant began = world.now();
    const Reply reply = world.ask(world.relay_at("paris"), world.lobby_in("london"));
    if (const auto* const full = std::get_if<reply::Full>(&reply)) {
      // The first to be refused may have waited for the last matches' cost to show.
      EXPECT_LT(world.now() - began, std::exchange(refusing, true) ? 100ms : 1000ms);
      EXPECT_GE(full->retry_after, 1s);
    }
  }
  EXPECT_GT(world.status(world.relay_at("paris")).counters.matches_spilled, 10);
  EXPECT_GT(world.status(world.relay_at("paris")).counters.matches_refused, 50);

  world.kill(world.relay_at("london"));
  world.run_for(1s);
  EXPECT_LT(world.shards().demand(world.relay_at("amsterdam")), 1);
  EXPECT_LT(world.shards().demand(world.relay_at("paris")), 1);
}

/// Asks for matches in each of three cities alike, 120 a second in all, and says how many were created.
std::size_t ramp(World& world, Duration duration) {
  std::size_t created = 0;
  for (const Instant end = world.now() + duration; world.now() < end; world.run_for(25ms)) {
    for (const char* const city : {"london", "amsterdam", "paris"}) {
      world.ask(world.relay_at(city), world.lobby_in(city),
                [&](const Reply& reply) { created += is<reply::Created>(reply) ? 1 : 0; });
    }
  }
  world.run_for(kRequestTimeout);
  return created;
}

TEST(Admission, CheapMatchesAreNotRefusedForBeingNew) {
  World world(europe(3));
  world.shards().match_cost = 0.0006;
  world.shards().standby_cost = 0.00015;
  world.shards().loading_time = 100ms;
  EXPECT_EQ(ramp(world, 10s), 1200);
}

TEST(Admission, MatchesAreNotCheapWhileTheirPlayersLoad) {
  World world(europe(3));
  world.shards().loading_time = 40s;
  EXPECT_GT(ramp(world, 35s), 400);
  world.run_for(40s);
  for (const Relay& relay : world.mesh().relays) EXPECT_LT(world.shards().demand(relay.id), 0.85);
}

/// Asks for a match in London every 25 ms. Its relay is heir to none, so no reserve holds it back.
void press_london(World& world, Duration duration) {
  for (const Instant end = world.now() + duration; world.now() < end; world.run_for(25ms)) {
    world.ask(world.relay_at("london"), world.lobby_in("london"),
              [](const Reply& reply) { EXPECT_TRUE(is<reply::Created>(reply)); });
  }
  world.run_for(200ms);
}

/// London has one thread, and the others have room for all that it spills.
Plan small_london() {
  return {{"london"}, {"amsterdam", 1, 8}, {"paris", 1, 8}, {"frankfurt", 1, 8}};
}

TEST(Admission, ARelayWithNothingInReserveSpillsBeforeItsFramesAreLate) {
  World world(small_london());
  world.shards().match_cost = 0.004;
  world.shards().standby_cost = 0.0012;
  press_london(world, 8s);
  EXPECT_NEAR(world.shards().demand(world.relay_at("london")), 0.7, 0.03);
}

TEST(Admission, ARelaySpillsItsOwnPlayersOnlyWhenItIsClearlyOverHalfBusy) {
  World world({{"london", 3, 2}, {"amsterdam", 1, 2}, {"paris", 1, 2}, {"frankfurt", 1, 2}});
  world.shards().match_cost = 0.004;
  world.shards().standby_cost = 0.0003;
  // It is heir to so many of London's that it has nothing to spare.
  world.surge("london", 600);
  world.surge("paris", 300);
  EXPECT_NEAR(world.shards().demand(world.relay_at("paris")), 0.54, 0.025);
}

TEST(Admission, ALullIsNotTakenForRoom) {
  World world(small_london());
  const RelayId london = world.relay_at("london");
  const auto set_cost = [&](double cost) {
    world.shards().match_cost = cost;
    world.shards().standby_cost = 0.3 * cost;
  };
  set_cost(0.004);
  press_london(world, 3500ms);
  const std::size_t led = world.led_at("london");
  ASSERT_NEAR(world.shards().demand(london), 0.58, 0.02);

  set_cost(0.006);  // As when a neighbour on the host takes the other half of the core.
  world.run_for(1s);
  set_cost(0.004);
  world.run_for(2s);
  press_london(world, 1s);
  EXPECT_EQ(world.led_at("london"), led);

  world.run_for(40s);
  press_london(world, 1s);
  EXPECT_GT(world.shards().demand(london), 0.65);
}

TEST(Admission, AStallOfANearlyEmptyRelayIsNotItsMatchesCost) {
  World world(small_london());
  world.create("london");
  world.shards().match_cost = 1;
  world.run_for(500ms);
  world.shards().match_cost = 0.004;
  world.run_for(3s);
  press_london(world, 8s);
  EXPECT_GT(world.shards().demand(world.relay_at("london")), 0.65);
}

TEST(Admission, OpensAgainWhenTheCauseEnds) {
  World world(europe(3));
  world.surge("london", 30);
  world.shards().match_cost = world.shards().standby_cost = 0.05;
  world.run_for(2s);
  EXPECT_TRUE(is<reply::Full>(world.ask(world.any(), world.lobby_in("london"))));
  world.shards().match_cost = world.shards().standby_cost = 0.002;
  world.run_for(1s);
  EXPECT_EQ(world.create("london").seats.front().site, "london");
}

TEST(Admission, ThreadsWithNoCoreOfTheirOwnAddNoRoom) {
  World world({{"london", 1, 8}, {"amsterdam"}, {"paris"}});
  const RelayId london = world.relay_at("london");
  const auto spare = [&] { return world.status(london).peers.front().spare_millicores; };
  EXPECT_GT(spare(), 5000);
  world.machine(london).plane->set_cores(1);
  world.run_for(1s);
  EXPECT_THAT(spare(), testing::AllOf(testing::Gt(500), testing::Lt(850)));
}

TEST(Admission, EntryRelaysKeepRoomForANeighboursPlayers) {
  World world({{"london", 1, 1, 1}, {"amsterdam", 1, 1, 1}, {"milan", 1, 1, 1}, {"rome", 1, 1, 1}});
  std::map<std::string, double> busy;
  world.shards().meddle = [&](RelayId relay, report::Load& load) {
    if (world.mesh().find(relay)->entry) load.busy = busy[world.site_of(relay)];
  };
  const auto enters = [&](const std::string& site) {
    world.run_for(3s);
    request::Create lobby = world.lobby_in(site);
    lobby.entry_sites = {site};
    return is<reply::Created>(world.ask(world.any(), lobby));
  };
  busy = {{"london", 0.6}, {"amsterdam", 0.2}};
  EXPECT_TRUE(enters("london"));
  busy["amsterdam"] = 0.4;
  EXPECT_FALSE(enters("london"));
  EXPECT_FALSE(enters("amsterdam"));
  EXPECT_TRUE(enters("milan"));
  EXPECT_TRUE(is<reply::Created>(world.ask(world.any(), world.lobby_in("london"))));
  busy = {{"london", 0.8}};
  EXPECT_FALSE(enters("london"));
}

TEST(Admission, ALargeSitesEntryRelaysMayFillAQuarterAmongIdleNeighbours) {
  World world({{"frankfurt", 1, 1, 4}, {"amsterdam", 1, 1, 1}, {"paris", 1, 1, 1}, {"london", 1, 1, 1}});
  world.shards().meddle = [&](RelayId relay, report::Load& load) {
    if (world.mesh().find(relay)->entry) load.busy = world.site_of(relay) == "frankfurt" ? 0.25 : 0;
  };
  world.run_for(3s);
  request::Create lobby = world.lobby_in("frankfurt");
  lobby.entry_sites = {"frankfurt"};
  const bool created = is<reply::Created>(world.ask(world.any(), lobby));
  EXPECT_TRUE(created);
}

TEST(Admission, APinIgnoresLoadButNotDeath) {
  World world;
  world.shards().match_cost = 0.1;
  request::Create request = world.lobby_in("london");
  request.pin = "milan";
  for (int count = 0; count < 30; ++count) world.ask(world.any(), request);
  world.run_for(5s);
  EXPECT_EQ(world.led_at("milan"), 30);
  world.kill(world.relay_at("milan"));
  world.shards().match_cost = 0.002;
  EXPECT_TRUE(is<reply::Created>(world.ask(world.any(), request)));
  world.start(world.relay_at("milan"));
  EXPECT_TRUE(world.run_until([&] { return world.led_at("milan") == 31; }, 10s));
}

}  // namespace
}  // namespace tw::test
