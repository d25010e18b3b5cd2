// Whatever a mesh lets in fits on the relays that are left when any one site is lost, and little more would.
#include "games/skyline_brawl/brawl.h"
#include "mesh/cover.h"
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

/// Matches are whole, and reports are a little stale.
constexpr double kDemandMax = kBusyLimit + 0.05;

Plan pairs() {
  return {{"london", 2, 2}, {"amsterdam", 2, 2}, {"paris", 2, 2}, {"frankfurt", 2, 2}};
}

struct House {
  Plan plan = europe(4);
  double match_cost = 0.012;
  double standby_cost = 0.002;
  Duration ramp = 6s;
  /// How much dearer a second game is, which every third request is for. 0 if there is none.
  double second_game = 0;
  Duration loading_time{};
};

class FullHouse : public World {
 public:
  explicit FullHouse(const House& house, std::uint64_t seed = 1) : World(house.plan, seed), house_(house) {
    shards().match_cost = house.match_cost;
    shards().standby_cost = house.standby_cost;
    shards().loading_time = house.loading_time;
    if (house.second_game == 0) return;
    tw_game table = brawl::table();
    table.name = "second";
    const auto game = std::make_shared<const Game>(table, GameVersion{2});
    shards().game_factors[game->version()] = house.second_game;
    for (const Relay& relay : mesh().relays) {
      machine(relay.id).games.push_back(game);
      reload(relay.id);
    }
    run_for(1s);
  }

  /// Asks for them in the first sites more than in the last, and then again for those that were refused.
  void fill(std::size_t wanted) {
    constexpr Duration kStep = 100ms;
    const std::size_t each_step = wanted / std::max<std::size_t>(1, house_.ramp / kStep) + 1;
    std::size_t asked = 0;
    std::size_t open = 0;
    for (const Instant end = now() + house_.ramp + 8s; now() < end; run_for(kStep)) {
      const std::size_t allowed = asked < wanted ? each_step : 4;
      for (std::size_t count = 0; count < allowed && shards().matches().size() + open < wanted; ++count) {
        const std::size_t sites = house_.plan.size();
        ++asked;
        const std::size_t site = std::min(scatter(asked) % sites, scatter(~asked) % (2 * sites));
        request::Create lobby = lobby_in(house_.plan[site].city, 10);
        if (house_.second_game > 0 && asked % 3 == 0) lobby.game = "second";
        ++open;
        ask(mesh().relays[asked % mesh().relays.size()].id, lobby, [&](const Reply& reply) {
          --open;
          refused += is<reply::Created>(reply) ? 0 : 1;
        });
      }
    }
    EXPECT_TRUE(run_until([&] { return open == 0; }, kRequestTimeout));
    run_for(house_.loading_time + 2s);
  }

  /// The most that is asked of any relay, in the seconds after the site has died.
  double demand_after_losing(const std::string& site) {
    for (const Relay& relay : mesh().relays) {
      if (site_of(relay.id) == site) kill(relay.id);
    }
    double most = 0;
    for (const Instant end = now() + 6s; now() < end; run_for(100ms)) {
      for (const Relay& relay : mesh().relays) most = std::max(most, shards().demand(relay.id));
    }
    return most;
  }

  std::size_t refused = 0;

 private:
  House house_;
};

/// Over-asks the house, and loses each site in turn. Returns how many matches it took.
std::size_t matches_held(const House& house, std::size_t wanted) {
  std::size_t held = 0;
  for (const MockMesh::SitePlan& site : house.plan) {
    FullHouse world(house);
    world.fill(wanted);
    held = world.shards().matches().size();
    EXPECT_LT(world.demand_after_losing(site.city), kDemandMax) << held << " matches, without " << site.city;
    EXPECT_EQ(world.shards().matches().size(), held);
  }
  return held;
}

// Three threads of 0.70, at 0.016 for a match's three seats, can hold 131.
TEST(Reserve, AnOverAskedMeshTakesNearlyAllThatSurvivesAFailure) {
  EXPECT_GT(matches_held({}, 300), 121);
  EXPECT_GT(matches_held({}, 600), 121);
}

TEST(Reserve, ThreadsThatRunInRealTimeAreBookedFurtherWithLightMatchesOnly) {
  const auto demand_after_a_loss = [](const House& house, std::size_t wanted) {
    FullHouse world(house);
    world.shards().meddle = [](RelayId /*relay*/, report::Load& load) { load.real_time = true; };
    world.fill(wanted);
    return world.demand_after_losing("london");
  };
  EXPECT_NEAR(demand_after_a_loss({.match_cost = 0.004, .standby_cost = 0.0005}, 900), kBusyLimitInRealTime,
              0.03);
  EXPECT_LT(demand_after_a_loss({}, 300), kBusyLimitInRealTime - 0.05);
}

TEST(Reserve, AGameIsNotHeavyForTickingOften) {
  FullHouse world({.match_cost = 0.014, .standby_cost = 0.0015});
  tw_game table = brawl::table();
  table.tick_rate = 128;
  const auto game = std::make_shared<const Game>(table, GameVersion{2});
  for (const Relay& relay : world.mesh().relays) {
    world.machine(relay.id).games = {game};
    world.reload(relay.id);
  }
  world.shards().meddle = [](RelayId /*relay*/, report::Load& load) { load.real_time = true; };
  world.run_for(1s);
  world.fill(300);
  EXPECT_NEAR(world.demand_after_losing("london"), kBusyLimitInRealTime, 0.04);
}

TEST(Reserve, AMeshThatIsFilledAtOnceKeepsRoomForHeavyMatchesToGetDearer) {
  // On a fast machine such a match may cost no more than a light one does on a slow machine.
  const House house{.match_cost = 0.005, .standby_cost = 0.0007, .ramp = 0s};
  FullHouse world(house);
  world.shards().meddle = [](RelayId /*relay*/, report::Load& load) {
    load.real_time = true;
    for (report::GameLoad& game : load.games) {
      game.replaying = std::min(0.0015 * game.standing_by.timed, 1 - load.busy);
      load.busy += game.replaying;
    }
  };
  world.fill(600);
  const std::size_t at_first = world.shards().matches().size();
  world.shards().match_cost *= 1.25;
  world.run_for(2s);
  EXPECT_LT(world.demand_after_losing("london"), kBusyLimitInRealTime + 0.03);

  FullHouse steady(house);
  steady.shards().meddle = world.shards().meddle;
  steady.fill(600);
  steady.run_for(40s);
  steady.fill(600);
  EXPECT_GT(steady.shards().matches().size(), at_first + at_first / 20);
}

TEST(Reserve, ALullInTheCostLetsLittleMoreIn) {
  FullHouse world({});
  world.fill(300);
  const std::size_t held = world.shards().matches().size();
  world.shards().match_cost *= 0.85;
  world.run_for(2s);
  world.surge("london", 50);
  EXPECT_LT(world.shards().matches().size(), held + 6);
}

// Three sites keep a third in reserve, so a lull leaves their relays under half busy.
TEST(Reserve, NorDoesALullThatLeavesRelaysLightlyLoaded) {
  FullHouse world({.plan = europe(3), .match_cost = 0.004, .standby_cost = 0.0002});
  world.fill(900);
  const std::size_t held = world.shards().matches().size();
  world.shards().match_cost *= 0.83;
  world.run_for(3s);
  world.surge("london", 100);
  EXPECT_LT(world.shards().matches().size(), held + held / 12);
}

TEST(Reserve, NothingIsRefusedWellShortOfThat) {
  FullHouse world({});
  world.fill(108);
  EXPECT_EQ(world.refused, 0);
}

TEST(Reserve, ABurstOnAColdMeshWaitsForItsCostToShow) {
  EXPECT_GT(matches_held({.ramp = 0s}, 600), 121);
  EXPECT_GT(matches_held({.match_cost = 0.06, .standby_cost = 0.01, .ramp = 0s}, 600), 22);
}

TEST(Reserve, MatchesWhosePlayersAreLoadingCountInFull) {
  EXPECT_GT(matches_held({.loading_time = 20s}, 300), 110);
}

TEST(Reserve, DearStandbysAreCountedAsWhatTheyCost) {
  EXPECT_GT(matches_held({.standby_cost = 0.008}, 300), 72);
}

TEST(Reserve, EachGameHasItsOwnCost) {
  EXPECT_GT(matches_held({.match_cost = 0.004, .standby_cost = 0.0005, .second_game = 8}, 600), 120);
}

TEST(Reserve, HoldsOnMeshesOfOtherShapes) {
  EXPECT_GT(matches_held({.plan = europe(3)}, 300), 88);
  EXPECT_GT(matches_held({.plan = europe(6)}, 500), 185);
  EXPECT_GT(matches_held({.plan = pairs()}, 900), 420);
}

/// Over many seeds and the loss of each site, until one is too much.
double worst_demand(const House& house, std::size_t wanted, std::uint64_t last_seed = 30) {
  double worst = 0;
  for (std::uint64_t seed = 2; seed <= last_seed && worst < kDemandMax; ++seed) {
    for (const MockMesh::SitePlan& site : house.plan) {
      FullHouse world(house, seed);
      world.fill(wanted);
      worst = std::max(worst, world.demand_after_losing(site.city));
    }
  }
  return worst;
}

TEST(Reserve, HoldsOnEverySeedWithTwoRelaysAtEachSite) {
#ifdef TW_SANITIZED
  GTEST_SKIP() << "too slow under a sanitizer, and HoldsOnMeshesOfOtherShapes runs one of its seeds";
#endif
  EXPECT_LT(worst_demand({.plan = pairs()}, 900), kDemandMax);
}

TEST(Reserve, HoldsOnEverySeedAfterABurstOfDearMatches) {
#ifdef TW_SANITIZED
  constexpr std::uint64_t kLastSeed = 2;
#else
  constexpr std::uint64_t kLastSeed = 30;
#endif
  EXPECT_LT(worst_demand({.match_cost = 0.06, .standby_cost = 0.01, .ramp = 0s}, 600, kLastSeed), kDemandMax);
}

TEST(Reserve, ASiteAsLargeAsAllTheOthersIsUsedAsFarAsTheyCouldPlayItsMatchesAtAll) {
  const House house{.plan = {{"london", 3, 2}, {"amsterdam", 1, 2}, {"paris", 1, 2}, {"frankfurt", 1, 2}}};
  FullHouse world(house);
  world.fill(600);
  EXPECT_GT(world.shards().matches().size(), 310);
  EXPECT_LT(world.demand_after_losing("london"), 1.05);

  FullHouse in_real_time({.plan = house.plan, .match_cost = 0.004, .standby_cost = 0.0005});
  in_real_time.shards().meddle = [](RelayId /*relay*/, report::Load& load) { load.real_time = true; };
  in_real_time.fill(1800);
  EXPECT_LT(in_real_time.demand_after_losing("london"), 1.05);

  FullHouse again(house);
  again.fill(600);
  again.kill(again.relay_at("london"));
  EXPECT_LT(again.demand_after_losing("nowhere"), kDemandMax);
}

TEST(Reserve, ALinkIsFilledAsACoreIs) {
  for (const char* const site : {"london", "frankfurt"}) {
    FullHouse world({.match_cost = 0.002, .standby_cost = 0.0002});
    world.shards().match_link_share = 0.02;
    world.fill(600);
    // Four links, at 0.024 for a match's three seats, can carry 167.
    EXPECT_GT(world.shards().matches().size(), 100);
    world.demand_after_losing(site);
    for (const Relay& relay : world.mesh().relays) EXPECT_LT(world.shards().load(relay.id).link_share, 0.95);
  }
}

}  // namespace
}  // namespace tw::test
