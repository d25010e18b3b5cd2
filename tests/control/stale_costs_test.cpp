// What a relay remembers of a game that it no longer leads, or that has become cheaper.
#include "games/skyline_brawl/brawl.h"
#include "tests/base/known_bug.h"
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

/// Five relays, each about a third busy, whose work takes five times as long for 4 s. Asks for a match as
/// long after that as the audit allows. `playing` is the share of each match's players who are there.
Reply ask_after_starvation(double playing) {
  const Plan plan = europe();
  World world(plan);
  const auto set_cost = [&](double cost) {
    world.shards().match_cost = cost;
    world.shards().standby_cost = 0.3 * cost;
  };
  set_cost(0.03);
  for (std::size_t index = 0; index < 24; ++index) {
    world.create(world.site_of(world.mesh().relays[index % plan.size()].id));
    world.run_for(300ms);
  }
  world.run_for(5s);
  world.shards().meddle = [playing](RelayId /*relay*/, report::Load& load) {
    for (report::GameLoad& game : load.games) {
      game.leading.joined *= playing;
      game.standing_by.joined *= playing;
    }
  };
  world.run_for(20s);
  world.create("london");

  set_cost(0.15);
  world.run_for(4s);
  set_cost(0.03);
  world.run_for(2s);
  for (const Relay& relay : world.mesh().relays) EXPECT_LT(world.shards().demand(relay.id), 0.4);
  return world.ask(world.any(), world.lobby_in("london"));
}

TEST(StaleCosts, AMeshOfFullMatchesOpensSoonAfterItWasStarved) {
  EXPECT_TRUE(is<reply::Created>(ask_after_starvation(1)));
}

TEST(StaleCosts, AMeshOfHalfEmptyMatchesOpensSoonAfterItWasStarved) {
  const Reply reply = ask_after_starvation(0.5);
  KNOWN_BUG("K16") EXPECT_FALSE(is<reply::Full>(reply));
}

}  // namespace
}  // namespace tw::test
