// Real control planes agree on their cells, and keep matches inside them.
#include "mesh/cells.h"

#include "lab/mock_mesh/cell_bounds.h"
#include "tests/base/known_bug.h"
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

/// Two regions of unequal sites and relays.
Plan unequal_regions() {
  return {{"frankfurt", 5, 4}, {"london", 2, 3},     {"amsterdam", 1, 8}, {"paris", 3, 2},  {"milan", 1, 5},
          {"new-york", 2, 2},  {"washington", 1, 3}, {"toronto", 2, 2},   {"chicago", 1, 4}};
}

bool all_agree_on_cells(World& world) {
  const auto first = world.machine(world.any()).plane->view();
  return std::ranges::all_of(world.mesh().relays, [&](const Relay& viewer) {
    const auto& plane = world.machine(viewer.id).plane;
    return !plane || std::ranges::all_of(world.mesh().relays, [&](const Relay& relay) {
      const std::vector<Peer> partners = plane->view()->cells->partners({relay.id, 1});
      return !partners.empty() && partners == first->cells->partners({relay.id, 1});
    });
  });
}

void create_everywhere(World& world, std::size_t each_thread) {
  for (std::size_t round = 0; round < each_thread; ++round) {
    for (const Relay& relay : world.mesh().relays) {
      for (unsigned count = 0; count < relay.threads; ++count)
        world.ask(world.any(), world.lobby_in(world.site_of(relay.id)), [](const Reply&) {});
    }
    world.run_for(100ms);
  }
  world.run_for(1s);
}

TEST(CellAgreement, OutlastsTheRelayThatRevisesTheMapAndAPartition) {
  Plan plan = unequal_regions();
  World world(plan);
  ASSERT_TRUE(world.run_until([&] { return all_agree_on_cells(world); }, 3s));
  world.run_for(2s);
  const auto runs = [&] { return world.machine(world.any()).plane->view()->cells->runs(); };
  const std::vector<CellRun> before = runs();
  world.restart(RelayId{1}, {});
  world.run_for(3s);
  EXPECT_TRUE(all_agree_on_cells(world));
  EXPECT_EQ(runs(), before);

  world.machine(RelayId{1}).cut_off = true;
  plan.push_back({"warsaw", 2, 2});
  const Mesh old = world.mesh();
  world.rewrite_mesh(plan);
  for (const Relay& relay : old.relays) world.reload(relay.id);
  world.run_for(3s);
  EXPECT_FALSE(all_agree_on_cells(world));
  world.machine(RelayId{1}).cut_off = false;
  world.run_for(3s);
  EXPECT_TRUE(all_agree_on_cells(world));
}

// F348
TEST(CellAgreement, ARestartedReviserKeepsTheRunsOfJoinedRelaysThatItHasYetToHearOf) {
  Plan plan;
  for (const char* city : {"frankfurt", "amsterdam", "london", "paris", "milan", "brussels"})
    plan.push_back({.city = city, .threads = 2, .joined = plan.empty() ? 7U : 3U});
  World world(plan);
  world.run_for(10s);
  const auto runs = [&] { return world.machine(world.relay_at("london")).plane->view()->cells->runs(); };
  const std::vector<CellRun> before = runs();
  ASSERT_EQ(before.size(), 28);
  world.restart(RelayId{1}, {});
  EXPECT_FALSE(world.run_until([&] { return runs() != before; }, 10s));
}

// F421
TEST(CellAgreement, ARelayThatReturnsWithAnEmptyDiskFoundsMatchesOnlyInItsCells) {
  Plan plan;
  for (const char* city : {"amsterdam", "london", "frankfurt", "paris", "milan", "brussels"})
    plan.push_back({.city = city, .threads = 2, .joined = 3});
  World world(plan);
  world.run_for(3s);
  const RelayId returning = world.relay_at("frankfurt");
  const auto cells = world.machine(world.any()).plane->view()->cells;
  world.kill(returning);
  world.machine(returning).disk = {};
  world.start(returning);
  request::Create lobby = world.lobby_in("frankfurt");
  lobby.prefer = world.mesh().find(returning)->name;
  std::size_t founded = 0;
  const auto check = [&](const Reply& reply) {
    const auto& created = std::get<reply::Created>(reply);
    if (created.seats.front().id != returning) return;
    ++founded;
    const std::vector<Peer> partners =
        cells->partners({returning, world.mesh().find(returning)->port_for(created.match)});
    for (const reply::Seat& seat : std::span(created.seats).subspan(1))
      EXPECT_NE(std::ranges::count(partners, seat.id, &Peer::relay), 0);
  };
  for (int count = 0; count < 30; ++count) {
    world.ask(returning, lobby, check);
    world.run_for(50ms);
  }
  world.run_for(2s);
  EXPECT_EQ(founded, 30);
}

TEST(CellBounds, HoldAmongUnequalSitesThroughTheLossOfARelayAndOfTheLargestSite) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    SCOPED_TRACE(seed);
    World world(unequal_regions(), seed);
    create_everywhere(world, 40);
    const std::size_t matches = world.shards().matches().size();
    lab::CellBounds bounds;
    bounds.measure(world);
    const auto lose = [&](const std::vector<RelayId>& struck) {
      const lab::Bystanders bystanders(world, struck);
      for (const RelayId id : struck) world.kill(id);
      for (int second = 0; second < 4; ++second) {
        world.run_for(1s);
        bounds.measure(world);
      }
      // They come back empty, and standbys move to them a few at a time.
      for (const RelayId id : struck) world.start(id);
      world.run_for(15s);
      bounds.measure(world);
      EXPECT_GT(bystanders.size(), matches / 5);
      EXPECT_EQ(bystanders.moved(), 0);
    };
    lose({world.relay_at("london")});
    lose({RelayId{1}, RelayId{2}, RelayId{3}, RelayId{4}, RelayId{5}});
    EXPECT_EQ(world.shards().matches().size(), matches);
    EXPECT_LE(bounds.peers, kPartnersMax) << bounds.most_peers_at;
    EXPECT_LE(bounds.standbys_ratio, 1.5) << bounds.most_standbys_at;
  }
}

/// Frankfurt has four times the relays of its neighbours, and five times their matches.
class LargeSite : public World {
 public:
  /// Each match is limited to so many of its nearest sites, if not 0.
  LargeSite(std::size_t in_amsterdam, std::size_t allowed, std::uint64_t seed = 1)
      : World(plan_for(in_amsterdam), seed) {
    for (int round = 0; round < 20; ++round) {
      for (const Site& site : mesh().sites) {
        request::Create lobby = lobby_in(site.name);
        for (const Site& each : mesh().sites) lobby.sites.push_back(each.name);
        std::ranges::stable_sort(lobby.sites, {},
                                 [&](const std::string& name) { return lobby.players[0].rtt_ms[name]; });
        lobby.sites.resize(allowed);
        for (int count = 0; count < (site.name == "frankfurt" ? 25 : 5); ++count)
          ask(relay_at(site.name), lobby, [](const Reply&) {});
      }
      run_for(100ms);
    }
    run_for(2s);
  }

  void lose_it() {
    for (std::size_t nth = 0; nth < 4; ++nth) kill(relay_at("frankfurt", nth));
    for (int step = 0; step < 4; ++step) {
      run_for(500ms);
      bounds.measure(*this);
      for (const Relay& relay : mesh().relays) busiest = std::max(busiest, shards().demand(relay.id));
    }
  }

  lab::CellBounds bounds;
  double busiest = 0;

 private:
  static Plan plan_for(std::size_t in_amsterdam) {
    Plan plan = europe(8);
    plan.at(1).relays = in_amsterdam;
    plan.at(3).relays = 4;
    return plan;
  }
};

TEST(CellBounds, F312MatchesWithSitesDoNotOverbookTheNeighboursOfALargeOne) {
  LargeSite world(1, 4);
  EXPECT_GT(world.shards().matches().size(), 900);
  world.lose_it();
  EXPECT_LT(world.busiest, 0.8);
}

TEST(CellBounds, F410StandbysStaySpreadAfterTheLossOfALargeSite) {
  LargeSite world(2, 0);
  world.lose_it();
  EXPECT_LT(world.busiest, 0.8);
  KNOWN_BUG("F410") EXPECT_LE(world.bounds.standbys_ratio, 1.5);
}

TEST(CellBounds, F312AThreadHasFourPeersForEntryRelaysAtMost) {
  World world(europe(8));
  std::map<RelayId, std::set<std::string>> peers;
  for (const MockMesh::SitePlan& site : europe(8)) {
    request::Create lobby = world.lobby_in("frankfurt");
    lobby.entry_sites = {site.city};
    peers[std::get<reply::Created>(world.ask(world.any(), lobby)).seats.front().id].insert(site.city);
  }
  KNOWN_BUG("F312") EXPECT_LE(peers[world.relay_at("frankfurt")].size(), 4);
}

TEST(CellBounds, ACellWithASitesOddRelayGetsNoMoreMatchesThanTheOthers) {
  World world({{"london", 8}, {"amsterdam", 7}, {"paris", 7}});
  create_everywhere(world, 60);
  lab::CellBounds bounds;
  bounds.measure(world);
  EXPECT_LE(bounds.standbys_ratio, 1.22) << bounds.most_standbys_at;
}

TEST(CellBounds, RunningMatchesFollowTheirCellsWhenTheFleetGrows) {
  Plan plan{{"london", 2, 2}, {"amsterdam", 2, 2}, {"paris", 2, 2}, {"frankfurt", 1, 2}};
  World world(plan);
  create_everywhere(world, 30);
  plan.back().relays = 2;
  const Mesh old = world.mesh();
  world.rewrite_mesh(plan);
  for (const Relay& relay : old.relays) world.reload(relay.id);
  world.run_for(30s);
  lab::CellBounds bounds;
  bounds.measure(world);
  EXPECT_EQ(bounds.peers, 3);
  for (const auto& [id, match] : world.shards().matches()) ASSERT_EQ(match.handoffs + match.takeovers, 0);
}

}  // namespace
}  // namespace tw::test
