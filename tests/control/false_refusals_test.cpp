// Time that does not grow with the matches is not booked as if it did, and a refusal says what was short.
#include <cmath>

#include "tests/base/known_bug.h"
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

/// Asks at each relay's site in turn, and says how many were created.
std::size_t ask_around(World& world, std::size_t count) {
  std::size_t created = 0;
  for (std::size_t index = 0; index < count; ++index) {
    const RelayId relay = world.mesh().relays[index % world.mesh().relays.size()].id;
    created += is<reply::Created>(world.ask(relay, world.lobby_in(world.site_of(relay), 10))) ? 1 : 0;
  }
  world.run_for(3s);
  return created;
}

TEST(FalseRefusals, WhatAThreadsFirstMatchesShareIsNotThePriceOfEach) {
  World world(europe(4));
  world.shards().meddle = [](RelayId /*relay*/, report::Load& load) {
    for (const report::GameLoad& game : load.games) load.busy += 0.027 * std::sqrt(game.leading.joined);
  };
  ASSERT_EQ(ask_around(world, 12), 12);
  world.shards().loading_time = 1min;
  EXPECT_EQ(ask_around(world, 240), 240);

  world.run_for(1min);
  world.kill(world.relay_at("london"));
  world.run_for(3s);
  for (const Relay& relay : world.mesh().relays) EXPECT_LT(world.shards().load(relay.id).busy, 0.72);
}

TEST(FalseRefusals, NorAreTheLateWakeUpsOfANearlyIdleThread) {
  World world(europe());
  world.shards().meddle = [](RelayId /*relay*/, report::Load& load) { load.busy += load.waiting = 0.3; };
  ASSERT_EQ(ask_around(world, 5), 5);
  world.shards().loading_time = 1min;
  EXPECT_EQ(ask_around(world, 100), 100);
}

TEST(FalseRefusals, NorIsACallThatHungJustBeforeThePlayersLeft) {
  World world(europe(4));
  ASSERT_EQ(ask_around(world, 4), 4);
  std::set<RelayId> have_hung;
  world.shards().meddle = [&](RelayId relay, report::Load& load) {
    report::GameLoad::Role& led = load.games.at(0).leading;
    if (have_hung.insert(relay).second) {
      led.time += 0.6;
      load.busy += 0.6;
    } else {
      led.joined = load.games.at(0).standing_by.joined = 0;
    }
  };
  world.run_for(1s);
  EXPECT_EQ(ask_around(world, 100), 100);
}

TEST(FalseRefusals, OneStarvedRelayDoesNotCloseItsNeighbours) {
  World world(europe(4));
  world.shards().match_cost = 0.012;
  world.shards().standby_cost = 0.002;
  ASSERT_EQ(ask_around(world, 92), 92);
  world.shards().meddle = [&](RelayId relay, report::Load& load) {
    if (relay != world.relay_at("london")) return;
    for (report::GameLoad& game : load.games) {
      game.leading.time /= load.busy;
      game.standing_by.time /= load.busy;
    }
    load.waiting = 1 - std::exchange(load.busy, 1);
  };
  world.run_for(1s);
  EXPECT_EQ(ask_around(world, 4), 4);
}

TEST(FalseRefusals, ABurstWaitsOutASecondOfSlowRunning) {
  World world(europe(4));
  world.shards().match_cost = 0.006;
  ASSERT_EQ(ask_around(world, 40), 40);
  const Instant calm_at = world.now() + 1s;
  world.shards().meddle = [&](RelayId /*relay*/, report::Load& load) {
    if (world.now() < calm_at) load.busy = std::min(1.0, 2 * load.busy);
  };
  std::size_t created = 0;
  for (std::size_t index = 0; index < 220; ++index) {
    const RelayId relay = world.mesh().relays[index % 4].id;
    world.ask(relay, world.lobby_in(world.site_of(relay), 10),
              [&](const Reply& reply) { created += is<reply::Created>(reply) ? 1 : 0; });
  }
  world.run_for(kRequestTimeout);
  EXPECT_GE(created, 205);
  KNOWN_BUG("K16") EXPECT_EQ(created, 220);
}

TEST(FalseRefusals, NoneFollowsASlowSpellHoweverLongItWas) {
  for (const Duration spell : {1s, 4s, 20s}) {
    World world(europe(4));
    world.shards().match_cost = 0.012;
    ASSERT_EQ(ask_around(world, 80), 80);
    world.shards().meddle = [](RelayId /*relay*/, report::Load& load) { load.busy = 1; };
    world.run_for(spell);
    world.shards().meddle = nullptr;
    world.run_for(400ms);
    EXPECT_EQ(created_in(world.surge("london", 8)), 8) << to_ms(spell);
  }
}

TEST(FalseRefusals, ARequestWaitsOutALimitThatAllLinksMeetForAMoment) {
  World world(europe(4));
  ASSERT_EQ(ask_around(world, 20), 20);
  const Instant lifted_at = world.now() + 1s;
  world.shards().meddle = [&](RelayId /*relay*/, report::Load& load) {
    if (world.now() < lifted_at) load.link_share = 1.5;
  };
  world.run_for(500ms);
  EXPECT_EQ(created_in(world.surge("london", 8)), 8);
}

TEST(FalseRefusals, F661MatchesThatEndedBeforeTheyWereTimedHoldNoOthersBack) {
  const auto ms_for_many = [](const std::string& pin) {
    World world(europe(3));
    world.shards().meddle = [](RelayId /*relay*/, report::Load& load) { load.games.clear(); };
    request::Create lobby = world.lobby_in("london", 10);
    lobby.pin = pin;
    const auto& matches = world.shards().matches();
    const Instant began = world.now();
    for (int count = 0; count < 200; ++count) {
      world.ask(world.relay_at("london"), lobby, [](const Reply& /*reply*/) {});
      if (!world.run_until([&] { return !matches.empty(); }, kRequestTimeout)) break;
      world.finish(matches.begin()->second.authority(), matches.begin()->first);
      world.run_until([&] { return matches.empty(); }, 1s);
    }
    EXPECT_EQ(world.shards().saved().size(), 200);
    return to_ms(world.now() - began);
  };
  // A pinned match is taken whatever the books say.
  EXPECT_LT(ms_for_many(""), ms_for_many("london") * 11 / 10);
}

TEST(FalseRefusals, F661AGameThatIsNeverTimedIsPricedByItsBriefMatches) {
  for (const double turns : {0.003, 0.2}) {
    World world(europe(3));
    world.shards().meddle = [&](RelayId /*relay*/, report::Load& load) {
      for (report::GameLoad& game : load.games) {
        for (auto* const role : {&game.leading, &game.standing_by}) *role = {.size = role->size};
        game.brief = turns;
      }
    };
    EXPECT_EQ(ask_around(world, 40) == 40, turns < 0.01);
  }
}

TEST(Refusals, ComeAtOnceFromAMeshThatStaysSlow) {
  World world(europe(4));
  ASSERT_EQ(ask_around(world, 20), 20);
  world.shards().meddle = [](RelayId /*relay*/, report::Load& load) { load.busy = 0.9; };
  world.run_for(5s);
  const Instant asked_at = world.now();
  EXPECT_TRUE(is<reply::Full>(world.ask(world.any(), world.lobby_in("london"))));
  EXPECT_LT(world.now() - asked_at, 100ms);
}

TEST(Refusals, SayWhatWasShortAndWhere) {
  for (const Shortage shortage :
       {Shortage::kCores, Shortage::kBytes, Shortage::kDatagrams, Shortage::kHeirs}) {
    World world(europe(3));
    const RelayId london = world.relay_at("london");
    ASSERT_EQ(ask_around(world, 3), 3);
    world.shards().meddle = [&](RelayId relay, report::Load& load) {
      if (shortage == Shortage::kCores || (shortage == Shortage::kHeirs && relay != london)) load.busy = 0.9;
      if (shortage == Shortage::kBytes) load.link_share = 0.9;
      if (shortage == Shortage::kDatagrams) load.datagram_use = load.datagram_limit = 5000;
    };
    world.run_for(2s);
    const auto full = std::get<reply::Full>(world.ask(london, world.lobby_in("london")));
    EXPECT_THAT(full.why, testing::StartsWith(world.mesh().find(london)->name + ": short of " +
                                              std::string(name_of(shortage))));
    EXPECT_THAT(full.why, testing::ContainsRegex("90%|5000 of 5000|the loss of london"));
    EXPECT_EQ(world.status(london).counters.no_room.at(static_cast<std::size_t>(shortage)), 1);
  }
}

}  // namespace
}  // namespace tw::test
