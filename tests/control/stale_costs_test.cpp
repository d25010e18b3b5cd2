// What a relay remembers of a game that it no longer leads.
#include "games/skyline_brawl/brawl.h"
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

TEST(StaleCosts, OneSlowMatchDoesNotKeepItsGameOutOfAnIdleMesh) {
  World world(europe(3));
  tw_game table = brawl::table();
  table.name = "moody";
  const auto game = std::make_shared<const Game>(table, GameVersion{2});
  for (const Relay& relay : world.mesh().relays) {
    world.machine(relay.id).games.push_back(game);
    world.reload(relay.id);
  }
  world.run_for(1s);
  world.create("london");  // It gives every relay a seat.

  request::Create lobby = world.lobby_in("london", 10);
  lobby.game = "moody";
  const MatchId slow = std::get<reply::Created>(world.ask(world.any(), lobby)).match;
  world.shards().game_factors[game->version()] = 0.75 / world.shards().match_cost;
  world.run_for(3s);
  world.ask(world.any(), request::End{slow});
  ASSERT_TRUE(world.is_saved_within(slow, 3s));
  world.shards().game_factors.clear();
  world.run_for(2min);

  for (const Relay& relay : world.mesh().relays) ASSERT_LT(world.shards().demand(relay.id), 0.1);
  const Reply reply = world.ask(world.any(), lobby);
  EXPECT_FALSE(is<reply::Full>(reply));
}

}  // namespace
}  // namespace tw::test
