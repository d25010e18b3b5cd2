#include "lab/mock_mesh/launch.h"
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

int most_handoffs(World& world) {
  int most = 0;
  for (const auto& [id, match] : world.shards().matches()) most = std::max(most, match.handoffs);
  return most;
}

TEST(Handback, FollowsASitesReturnWithOneHandoffEach) {
  World world;
  world.surge("london", 200);
  world.kill(world.relay_at("london"));
  world.run_for(3s);
  EXPECT_GT(world.led_at("amsterdam"), 40);
  EXPECT_GT(world.led_at("paris"), 40);
  world.start(world.relay_at("london"));
  world.run_for(10s);
  EXPECT_EQ(world.led_at("london"), 200);
  EXPECT_EQ(most_handoffs(world), 1);
}

TEST(Handback, ShunsARelayThatKeepsCrashing) {
  World world;
  world.surge("london", 50);
  for (int crashes = 0; crashes < 10; ++crashes) {
    world.restart(world.relay_at("london"), {});
    world.run_for(1500ms);
  }
  EXPECT_EQ(world.led_at("london"), 0);
  EXPECT_EQ(world.shards().matches().size(), 50);
}

TEST(Shedding, RelievesAnOverloadedRelayAndThenStops) {
  World world;
  world.surge("london", 100);
  world.shards().match_cost = 0.012;
  world.run_for(15s);
  EXPECT_LT(world.shards().demand(world.relay_at("london")), 0.95);
  EXPECT_GT(world.led_at("london"), 55);
  world.run_for(15s);
  EXPECT_EQ(most_handoffs(world), 1);

  world.shards().match_cost = 0.002;
  EXPECT_TRUE(world.run_until([&] { return world.led_at("london") == 100; }, 10s));
}

TEST(Shedding, ARelayWaitsLongerEachTimeBeforeItTakesMatchesBack) {
  World world;
  world.surge("london", 60);
  // Its link carries 30 matches, which it finds out only by filling it.
  world.shards().meddle = [&](RelayId relay, report::Load& load) {
    if (relay == world.relay_at("london") && load.leading > 30) load.link_share = load.leading / 30.0;
  };
  Duration last_wait{};
  for (int round = 0; round < 4; ++round) {
    ASSERT_TRUE(world.run_until([&] { return world.led_at("london") <= 30; }, 30s));
    const std::optional<Duration> wait = world.run_until([&] { return world.led_at("london") > 30; }, 3min);
    ASSERT_TRUE(wait.has_value());
    EXPECT_GT(*wait, 1.5 * last_wait);
    last_wait = *wait;
  }
}

TEST(Shedding, NothingMovesWhileEveryLinkIsFull) {
  World world;
  world.surge("london", 60);
  world.shards().meddle = [](RelayId /*relay*/, report::Load& load) { load.link_share = 2; };
  world.run_for(20s);
  EXPECT_EQ(most_handoffs(world), 0);
  EXPECT_TRUE(is<reply::Full>(world.ask(world.any(), world.lobby_in("london"))));
}

TEST(Handback, WaitsForARelayWhoseLoadKeepsSpiking) {
  World world;
  world.kill(world.relay_at("london"));
  world.surge("london", 50);
  world.start(world.relay_at("london"));
  for (int spikes = 0; spikes < 10; ++spikes) {
    for (int reports = 0; reports < 40; ++reports) {
      world.report(world.relay_at("london"), 1, report::Load{.busy = 1});
      world.run_for(10ms);
    }
    world.run_for(1500ms);
  }
  EXPECT_EQ(most_handoffs(world), 0);
  EXPECT_TRUE(world.run_until([&] { return world.led_at("london") == 50; }, 10s));
}

TEST(Drain, EndsOnlyWhenEverySeatIsGone) {
  World world;
  world.surge("london", 50);
  const RelayId london = world.relay_at("london");
  EXPECT_FALSE(std::get<reply::Status>(world.ask(london, request::Drain{})).drained);
  ASSERT_TRUE(world.run_until([&] { return world.machine(london).plane->drained(); }, 2s));
  for (const auto& [id, match] : world.shards().matches()) {
    EXPECT_THAT(match.whereabouts.seats, testing::Not(testing::Contains(london)));
  }
}

TEST(Succession, TheFirstHeirIsDrawnBySpareAndNotByWhoWasSeatedFirst) {
  World world({{"london"}, {"amsterdam"}, {"milan", 1, 16}});
  world.surge("london", 100);
  std::size_t in_milan = 0;
  for (const auto& [id, match] : world.shards().matches())
    in_milan += world.site_of(match.whereabouts.seats.at(1)) == "milan" ? 1 : 0;
  EXPECT_GT(in_milan, 50);
}

// The same at 1,000 relays takes a quarter of an hour: see lab/mock_mesh/main.cpp.
TEST(Launch, LosingTheBusiestSiteTopplesNoNeighbour) {
  const lab::LaunchFigures got =
      lab::rehearse({.relays = 102, .matches = 2400, .matches_per_thread = 120}, lab::Geography::modelled());
  EXPECT_LT(got.idle_datagrams, 500);
  EXPECT_EQ(got.refused, 0);
  EXPECT_LT(got.imbalance, 1.5);
  EXPECT_LT(got.noticed_by_all, 2s);
  EXPECT_GE(got.heir_sites, 3);
  EXPECT_EQ(got.lost, 0);
  EXPECT_LT(got.demand_peak, 1);
  EXPECT_GE(got.share_back, 0.95);
  EXPECT_LE(got.bounds_after.peers, 12);
  EXPECT_EQ(got.moved_elsewhere, 0);
}

}  // namespace
}  // namespace tw::test
