// Matches that their own region has no room for.
#include "lab/mock_mesh/turnover.h"
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

Plan with_japan(Plan plan) {
  plan.insert(plan.end(), {{"tokyo"}, {"osaka"}, {"sapporo"}, {"seoul"}});
  return plan;
}

void make_matches_dear(World& world) {
  world.shards().match_cost = 0.016;
  world.shards().standby_cost = 0.004;
}

/// Asks for each lobby in turn, until none has been taken for a while.
std::vector<std::pair<reply::Created, request::Create>> fill_with(
    World& world, const std::vector<request::Create>& lobbies) {
  std::vector<std::pair<reply::Created, request::Create>> taken;
  for (std::size_t turn = 0, refusals = 0; refusals < 10; ++turn) {
    const request::Create& lobby = lobbies[turn % lobbies.size()];
    const Reply reply = world.ask(world.any(), lobby);
    refusals = is<reply::Created>(reply) ? 0 : refusals + 1;
    if (refusals == 0) taken.emplace_back(std::get<reply::Created>(reply), lobby);
    if (refusals > 0) world.run_for(150ms);
  }
  return taken;
}

TEST(Guests, TakeAnEmptyRegionsRoomButLeaveSomeForItsOwnPlayers) {
  World world(with_japan(europe(4)));
  make_matches_dear(world);
  const auto guests = std::ranges::count_if(
      fill_with(world, {world.lobby_in("london")}),
      [&](const auto& each) { return each.first.seats.front().id >= world.relay_at("tokyo"); });
  const auto own = std::ssize(fill_with(world, {world.lobby_in("tokyo")}));
  EXPECT_GT(guests, 50);
  EXPECT_GT(guests, own);
  EXPECT_GT(own, guests / 4);
}

TEST(Guests, BringAThreadTheEntryRelaysOfThreeSitesAtMost) {
  World world(with_japan(europe(8)));
  make_matches_dear(world);
  world.shards().meddle = [&](RelayId id, report::Load& load) {
    if (id < world.relay_at("tokyo")) load.busy = 0.8;
  };
  world.run_for(2s);
  std::vector<request::Create> lobbies;
  for (const MockMesh::SitePlan& site : europe(8))
    lobbies.emplace_back(world.lobby_in(site.city)).entry_sites = {site.city};

  std::map<RelayId, std::set<std::string>> peers;
  const auto taken = fill_with(world, lobbies);
  for (const auto& [created, lobby] : taken) peers[created.seats.front().id].insert(lobby.reference);
  EXPECT_GT(taken.size(), 50);
  EXPECT_THAT(peers, testing::Each(testing::Pair(testing::_, testing::SizeIs(testing::Le(3)))));
}

TEST(Guests, F690AMatchWhoseWholeRegionIsDownBelongsToTheNext) {
  World world(with_japan(europe(1)));
  world.kill(world.relay_at("london"));
  world.run_for(5s);
  for (int turn = 0; turn < 16; ++turn) {
    request::Create lobby = world.lobby_in("london");
    lobby.entry_sites = {std::to_string(turn), std::to_string(turn + 16)};
    EXPECT_TRUE(is<reply::Created>(world.ask(world.any(), lobby))) << turn;
  }
}

TEST(Guests, F691AnIdleRegionTakesThemWhateverTheirEntryRelays) {
  World world(with_japan(europe(8)));
  make_matches_dear(world);
  world.shards().meddle = [&](RelayId id, report::Load& load) {
    if (id < world.relay_at("tokyo")) load.busy = 0.8;
  };
  world.run_for(2s);
  int refused = 0;
  for (int turn = 0; turn < 16; ++turn) {
    request::Create lobby = world.lobby_in("london");
    lobby.entry_sites = {std::to_string(turn), std::to_string(turn + 16)};
    refused += is<reply::Created>(world.ask(world.any(), lobby)) ? 0 : 1;
  }
  EXPECT_EQ(refused, 0);
}

TEST(Guests, F422ASitesDeathCostsOtherRegionsNoMatchAndItsReturnRestoresTheLoad) {
  World world(with_japan({{"frankfurt", 3}, {"london", 2}, {"paris", 2}, {"milan", 2}}));
  make_matches_dear(world);
  world.shards().far_factor = 2;
  const lab::Turnover turnover{
      .matches = 240, .length = 9s, .dies_at = 6s, .returns_at = 12s, .ends_at = 18s, .sample_period = 2s};
  // A request may wait for longer than a sample lasts, so refusals come in waves. The first is the death's
  // own.
  std::size_t refused_while_full = 0;
  lab::turn_over(world, turnover, [&](const lab::TurnoverSample& got) {
    SCOPED_TRACE(to_seconds(got.at));
    EXPECT_EQ(got.others.refused + got.others.abroad, 0);
    if (got.at > turnover.dies_at + turnover.sample_period) refused_while_full += got.struck.refused;
    if (got.at == turnover.returns_at) {
      EXPECT_GT(refused_while_full, 0);
      EXPECT_LT(got.struck.live, got.struck.wanted * 9 / 10);
    } else if (got.at == turnover.ends_at) {
      EXPECT_EQ(got.struck.refused, 0);
      EXPECT_GT(got.struck.live, got.struck.wanted * 9 / 10);
    }
  });
}

}  // namespace
}  // namespace tw::test
