// What a relay remembers of a game that it no longer leads, or that has become cheaper.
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

/// Five relays, each about a third busy, have a fifth of their cores for 4 s. Asks for a match as
/// long after that as the audit allows. `playing` is the share of each match's players who are there.
Reply ask_after_starvation(double playing, bool waits_show = true) {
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
  double running = 1;
  world.shards().meddle = [&](RelayId /*relay*/, report::Load& load) {
    load.waiting = waits_show ? (1 - running) * load.busy : 0;
    for (report::GameLoad& game : load.games) {
      game.leading.joined *= playing;
      game.standing_by.joined *= playing;
    }
  };
  world.run_for(20s);
  world.create("london");

  running = 0.2;
  set_cost(0.03 / running);
  world.run_for(4s);
  running = 1;
  set_cost(0.03);
  world.run_for(2s);
  for (const Relay& relay : world.mesh().relays) EXPECT_LT(world.shards().demand(relay.id), 0.4);
  return world.ask(world.any(), world.lobby_in("london"));
}

TEST(StaleCosts, AMeshOfFullMatchesOpensSoonAfterItWasStarved) {
  EXPECT_TRUE(is<reply::Created>(ask_after_starvation(1)));
}

TEST(StaleCosts, AMeshOfHalfEmptyMatchesOpensSoonAfterItWasStarved) {
  EXPECT_TRUE(is<reply::Created>(ask_after_starvation(0.5)));
}

TEST(StaleCosts, AMeshOfHalfEmptyMatchesOpensSoonAfterItRanSlowly) {
  const Reply reply = ask_after_starvation(0.5, false);
  EXPECT_FALSE(is<reply::Full>(reply));
}

/// How many of too many matches a mesh takes whose threads get that share of their cores all along.
std::size_t matches_taken(double running, bool reported) {
  World world(europe(4));
  world.shards().match_cost = 0.012 / running;
  world.shards().standby_cost = 0.002 / running;
  world.shards().meddle = [&](RelayId /*relay*/, report::Load& load) {
    load.waiting = reported ? (1 - running) * load.busy : 0;
  };
  for (int wave = 0; wave < 3; ++wave) {
    for (const char* const site : {"london", "paris"}) world.surge(site, 60);
    world.run_for(2s);
  }
  return world.shards().matches().size();
}

TEST(StaleCosts, WaitsForACoreThatLastAreBookedLikeWork) {
  const auto as_work = static_cast<double>(matches_taken(0.5, false));
  EXPECT_NEAR(static_cast<double>(matches_taken(0.5, true)), as_work, as_work / 20);
}

}  // namespace
}  // namespace tw::test
