// Relays that the mesh has gone on without: removed ones, those with an older file, and those with an older
// disk.
#include "tests/base/known_bug.h"
#include "tests/control/operator.h"

namespace tw::test {
namespace {

TEST(AnOldDisk, F862LearnsTheBirthsThatItMissedBeforeItDeniesAMatch) {
  Operator world(cities(0, 3));
  ASSERT_TRUE(world.all_catch_up());
  const RelayId knowing = world.relay_at("london");
  const RelayId restored = world.relay_at("amsterdam");
  const RelayId absent = world.relay_at("paris");
  const MemoryStore old_disk = world.machine(restored).disk;
  world.kill(absent);
  world.run_for(2s);
  const MatchId match = world.create("london").match;
  // No authority is left to announce it.
  world.kill(restored);
  world.kill(knowing);
  world.machine(restored).disk = old_disk;
  for (const RelayId relay : {knowing, restored, absent}) world.start(relay);
  ASSERT_TRUE(world.all_catch_up());
  world.kill(knowing);
  world.run_for(2s);
  EXPECT_FALSE(is<reply::NoSuchMatch>(world.ask(restored, request::LookUp{match})));
}

/// London's and Amsterdam's relays die and are replaced in turn.
void replace_two(Operator& world) {
  EXPECT_TRUE(world.all_catch_up());
  for (const std::size_t dead : {0, 1}) {
    world.kill(world.relay_at(kCities.at(dead)));
    EXPECT_EQ(world.roll_out(cities(dead + 1, dead + 4)), 0);
    EXPECT_TRUE(world.all_catch_up());
  }
}

TEST(RemovedRelays, F762SaveNoResult) {
  Operator world(cities(0, 3));
  replace_two(world);
  world.rewrite_mesh(cities(0, 3));
  const RelayId removed = world.relay_at("london");
  for (const char* city : {"london", "amsterdam"}) world.start(world.relay_at(city));
  for (int repeat = 0; repeat < 50; ++repeat) {
    world.finish(removed, numbered_match(1));
    world.run_for(100ms);
  }
  EXPECT_FALSE(world.shards().saved().contains(numbered_match(1)));
  EXPECT_FALSE(world.status(removed).ready);
  EXPECT_TRUE(world.status(world.relay_at("paris")).ready);
}

TEST(RemovedRelays, F762SaveNoneByTheirSeatsCopies) {
  Operator world(cities(0, 3));
  replace_two(world);
  world.rewrite_mesh(cities(0, 3));
  const std::vector<RelayId> removed{world.relay_at("london"), world.relay_at("amsterdam")};
  for (const RelayId relay : removed) world.start(relay);
  for (int repeat = 0; repeat < 50; ++repeat) {
    for (const RelayId relay : removed)
      world.report(relay, 1, report::Unsaved{lab::MockShards::result_of(numbered_match(1)), removed});
    world.run_for(100ms);
  }
  EXPECT_FALSE(is<reply::Saved>(world.ask(removed[0], request::LookUp{numbered_match(1)})));
}

TEST(RemovedRelays, F762SaveNoneByRepair) {
  Operator world(cities(0, 3));
  replace_two(world);
  world.rewrite_mesh(cities(0, 3));
  const RelayId removed = world.relay_at("london");
  const store::Copy copy{numbered_match(1),
                         control::pack_result(lab::MockShards::result_of(numbered_match(1)))};
  world.machine(removed).disk.execute({{0, store::PutAll{{copy}}}});
  for (const char* city : {"london", "amsterdam"}) world.start(world.relay_at(city));
  world.run_for(30s);
  EXPECT_FALSE(is<reply::Saved>(world.ask(removed, request::LookUp{numbered_match(1)})));
}

TEST(RemovedRelays, F762SaveDenyAndFoundNothingAsTheyWakeFromAHang) {
  Operator world(cities(0, 3));
  ASSERT_TRUE(world.all_catch_up());
  const RelayId woken = world.relay_at("london");
  const request::Create lobby = world.lobby_in("london");
  const Instant wake_at = world.now() + 30s;
  for (const char* hung : {"london", "amsterdam"}) world.machine(world.relay_at(hung)).paused_until = wake_at;
  world.rewrite_mesh(cities(2, 5));
  ASSERT_FALSE(world.offer_mesh(world.relay_at("paris"), true));
  ASSERT_TRUE(world.all_catch_up());
  world.save(1);
  ASSERT_TRUE(world.shards().saved().contains(numbered_match(0)));
  world.rewrite_mesh(cities(0, 3));
  world.run_for(wake_at - world.now());

  std::vector<Reply> replies;
  const auto note = [&](Reply reply) { replies.push_back(std::move(reply)); };
  world.finish(woken, numbered_match(1));
  world.ask(woken, request::ReadResult{numbered_match(0)}, note);
  world.ask(woken, lobby, note);
  world.ask(woken, lab::with_key(lobby, 1), note);
  ASSERT_TRUE(world.run_until([&] { return replies.size() == 3; }, kRequestTimeout));
  EXPECT_FALSE(world.shards().saved().contains(numbered_match(1)));
  EXPECT_TRUE(std::ranges::none_of(replies, is<reply::NoSuchMatch>));
  EXPECT_EQ(created_in(replies), 0U);
}

TEST(AWokenRelay, SavesOnceAllHaveAnsweredOrHadTheirChance) {
  for (const bool one_is_dead : {false, true}) {
    Operator world(cities(0, 3));
    if (one_is_dead) world.stop({"paris"});
    for (const char* city : {"london", "amsterdam"})
      world.machine(world.relay_at(city)).paused_until = world.now() + 5s;
    world.run_for(5s);
    world.finish(world.relay_at("london"), numbered_match(1));
    EXPECT_TRUE(world.is_saved_within(numbered_match(1), one_is_dead ? 1200ms : 200ms));
  }
}

TEST(RemovedRelays, F762SaveNoneThoughTheyReachNoPresentRelay) {
  Operator world(cities(0, 3));
  replace_two(world);
  world.rewrite_mesh(cities(0, 3));
  const RelayId present = world.relay_at("paris");
  for (const char* city : {"london", "amsterdam"}) {
    world.machine(world.relay_at(city)).out_of_reach = {present};
    world.start(world.relay_at(city));
  }
  const MatchId match = numbered_match(1);
  for (int repeat = 0; repeat < 50; ++repeat) {
    world.finish(world.relay_at("london"), match);
    world.run_for(100ms);
  }
  const bool saved = world.shards().saved().contains(match);
  const bool denied = is<reply::NoSuchMatch>(world.ask(present, request::ReadResult{match}));
  EXPECT_FALSE(saved && denied);
}

/// The first `removed` cities' relays run again by the file of the first `listed`, and reach only each other.
bool save_by_old_file(Operator& world, std::size_t listed, std::size_t removed) {
  const std::vector<RelayId> present = world.running();
  world.rewrite_mesh(cities(0, listed));
  for (const char* city : std::span(kCities).first(removed)) {
    world.machine(world.relay_at(city)).out_of_reach = {present.begin(), present.end()};
    world.start(world.relay_at(city));
  }
  for (int repeat = 0; repeat < 50; ++repeat) {
    world.finish(world.relay_at("london"), numbered_match(1));
    world.run_for(100ms);
    if (repeat != 25) continue;
    world.kill(world.relay_at("amsterdam"));
    world.start(world.relay_at("amsterdam"));
  }
  return world.shards().saved().contains(numbered_match(1));
}

TEST(RemovedRelays, F762SaveNoneHoweverManyWereReplacedInTurn) {
  for (std::size_t sites = 2; sites <= 5; ++sites) {
    for (std::size_t removed = 2; removed <= sites; ++removed) {
      SCOPED_TRACE(testing::Message() << removed << " of " << sites);
      Operator world(cities(0, sites));
      for (std::size_t dead = 0; dead < removed; ++dead) {
        ASSERT_TRUE(world.all_catch_up());
        world.stop({kCities.at(dead)});
        ASSERT_EQ(world.roll_out(cities(dead + 1, dead + 1 + sites)), 0);
      }
      ASSERT_TRUE(world.all_catch_up());
      EXPECT_FALSE(save_by_old_file(world, sites, removed));
    }
  }
}

TEST(RemovedRelays, F762SaveNoneThoughTheirDisksWentBack) {
  Operator world(cities(0, 3));
  ASSERT_TRUE(world.all_catch_up());
  const RelayId present = world.relay_at("paris");
  std::map<RelayId, MemoryStore> old_disks;
  for (const char* city : {"london", "amsterdam"})
    old_disks[world.relay_at(city)] = world.machine(world.relay_at(city)).disk;
  replace_two(world);
  const MatchId of_the_mesh = numbered_match(2);
  world.finish(present, of_the_mesh);
  ASSERT_TRUE(world.is_saved_within(of_the_mesh, 3s));
  for (const auto& [id, disk] : old_disks) world.machine(id).disk = disk;
  const bool saved = save_by_old_file(world, 3, 2);
  KNOWN_BUG("F762") EXPECT_FALSE(saved);

  // It ends as soon as they reach a present relay, and costs the mesh nothing.
  for (const auto& [id, disk] : old_disks) world.machine(id).out_of_reach.clear();
  world.run_for(3s);
  for (const auto& [id, disk] : old_disks) {
    EXPECT_FALSE(world.status(id).ready);
    EXPECT_FALSE(is<reply::NoSuchMatch>(world.ask(id, request::ReadResult{of_the_mesh})));
    world.finish(id, numbered_match(3));
    EXPECT_FALSE(world.is_saved_within(numbered_match(3), 3s));
  }
  EXPECT_TRUE(is<reply::Saved>(world.ask(present, request::ReadResult{of_the_mesh})));
}

TEST(AnEditThatIsTakenBack, F762CountsOnceMostSitesOfTheLastFileHaveIt) {
  Operator world(cities(0, 4));
  ASSERT_TRUE(world.all_catch_up());
  world.stop({"frankfurt"});
  ASSERT_EQ(world.roll_out(cities(0, 3)), 0);
  ASSERT_TRUE(world.all_catch_up());
  world.stop({"amsterdam", "paris"});
  world.rewrite_mesh(cities(0, 4));
  const RelayId first = world.relay_at("london");
  world.reload(first);
  world.start(world.relay_at("frankfurt"));
  world.run_for(3s);
  world.finish(first, numbered_match(1));
  EXPECT_FALSE(world.is_saved_within(numbered_match(1), 3s));

  world.start(world.relay_at("amsterdam"));
  world.run_for(2s);
  world.finish(first, numbered_match(2));
  EXPECT_TRUE(world.is_saved_within(numbered_match(2), 2s));
  EXPECT_EQ(world.machine(first).disk.lineage.departures, Departures{});
}

TEST(RemovedRelays, F762SendTheirJoinedRelaysToThePresentFileAndServeAgainOnceListed) {
  Plan plan = cities(0, 3);
  plan[0].relays = 2;
  plan[0].joined = 1;
  Operator world(plan);
  ASSERT_TRUE(world.all_catch_up());
  const RelayId removed = world.relay_at("london");
  const auto smaller = std::make_shared<Mesh>(world.mesh());
  std::erase_if(smaller->relays, [&](const Relay& relay) { return relay.id == removed; });
  world.kill(world.relay_at("london", 1));
  for (const char* city : {"amsterdam", "paris"}) {
    const MockMesh::Machine& its = world.machine(world.relay_at(city));
    ASSERT_FALSE(its.plane->reload(smaller, its.games, world.now()));
  }
  world.run_for(4s);
  EXPECT_EQ(world.machine(world.relay_at("london", 2)).plane->view()->mesh->find(removed), nullptr);
  EXPECT_FALSE(world.status(removed).ready);

  for (const char* city : {"amsterdam", "paris"}) world.reload(world.relay_at(city));
  world.run_for(3s);
  EXPECT_TRUE(world.status(removed).ready);
}

/// Those cities' relays load the file as it was before its last relay was added.
void go_back(Operator& world, std::initializer_list<const char*> stale) {
  const auto older = std::make_shared<Mesh>(world.mesh());
  older->relays.pop_back();
  for (const char* city : stale) {
    const MockMesh::Machine& its = world.machine(world.relay_at(city));
    ASSERT_FALSE(its.plane->reload(older, its.games, world.now()));
  }
  world.run_for(4s);
}

TEST(AnOlderFile, F1062OnAFewRelaysStopsNoneThatWereAddedSince) {
  for (const auto& [first_sites, stale] : {std::pair{1U, 1U}, {3U, 1U}, {3U, 2U}}) {
    SCOPED_TRACE(testing::Message() << stale << " of " << first_sites);
    Operator world(cities(0, first_sites));
    ASSERT_EQ(world.roll_out(cities(0, 5)), 0);
    ASSERT_TRUE(world.all_catch_up());
    const std::vector<RelayId> all = world.running();
    world.rewrite_mesh(cities(0, first_sites));
    for (const RelayId id : std::span(all).first(stale)) world.restart(id, {});
    world.rewrite_mesh(cities(0, 5));
    world.run_for(4s);
    for (const RelayId id : std::span(all).subspan(stale)) EXPECT_TRUE(world.status(id).ready);
    EXPECT_TRUE(is<reply::Created>(world.ask(all.back(), world.lobby_in("milan"))));
    world.finish(all.back(), numbered_match(1));
    EXPECT_TRUE(world.is_saved_within(numbered_match(1), 1s));
  }
}

TEST(RemovedRelays, SaveNoResultThoughTheyOutnumberTheMesh) {
  Operator world(cities(0, 5));
  for (const std::size_t left : {4, 3, 2}) {
    world.stop({kCities.at(left)});
    ASSERT_EQ(world.roll_out(cities(0, left)), 0);
    ASSERT_TRUE(world.all_catch_up());
  }
  world.rewrite_mesh(cities(0, 5));
  for (const char* city : {"paris", "frankfurt", "milan"}) world.start(world.relay_at(city));
  for (int repeat = 0; repeat < 50; ++repeat) {
    world.finish(world.relay_at("milan"), numbered_match(1));
    world.run_for(100ms);
  }
  EXPECT_FALSE(world.shards().saved().contains(numbered_match(1)));
}

TEST(AnOlderFile, F925KeepsNoOtherRelayFromRepairingFromANewerOne) {
  Operator world(cities(0, 4));
  ASSERT_TRUE(world.all_catch_up());
  const RelayId newer = world.relay_at("frankfurt");
  go_back(world, {"london", "amsterdam"});
  ASSERT_FALSE(world.status(newer).ready);
  const store::Copy copy{numbered_match(1),
                         control::pack_result(lab::MockShards::result_of(numbered_match(1)))};
  world.machine(newer).disk.execute({{0, store::PutAll{{copy}}}});
  world.run_for(60s);
  EXPECT_TRUE(world.machine(world.relay_at("paris")).disk.copies().contains(copy.match));
}

TEST(AnOlderFile, KeepsNoNewerRelayUnreadyOnceItsOwnHasStopped) {
  Operator world(cities(0, 4));
  ASSERT_TRUE(world.all_catch_up());
  const RelayId newer = world.relay_at("frankfurt");
  go_back(world, {"london", "amsterdam"});
  ASSERT_FALSE(world.status(newer).ready);
  world.stop({"london", "amsterdam"});
  world.run_for(6s);
  EXPECT_TRUE(world.status(newer).ready);
}

TEST(AnOlderFile, F747EndsNoRelayOfANewSite) {
  Operator world(cities(0, 3));
  Plan plan = cities(0, 4);
  plan[3].joined = 8;
  world.rewrite_mesh(plan);
  for (const char* city : {"london", "amsterdam"}) world.reload(world.relay_at(city));
  world.run_for(5s);
  EXPECT_TRUE(world.status(world.relay_at("frankfurt")).ready);
  world.stop({"london", "amsterdam", "frankfurt"});
  world.run_for(40s);
  for (const Relay& relay : world.mesh().joined()) EXPECT_EQ(world.status(relay.id).dismissal, "");
}

}  // namespace
}  // namespace tw::test
