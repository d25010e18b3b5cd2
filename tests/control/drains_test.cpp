// Drains of homes that stay in the mesh file.
#include "control/results/home.h"
#include "tests/control/operator.h"

namespace tw::test {
namespace {

Plan sites_of(std::size_t sites, std::size_t relays) {
  Plan plan = cities(0, sites);
  for (MockMesh::SitePlan& site : plan) site.relays = relays;
  return plan;
}

class Shrinking : public Operator {
 public:
  explicit Shrinking(const Plan& plan = sites_of(4, 3)) : Operator(plan) { EXPECT_TRUE(all_catch_up()); }

  /// Returns whether it would exit with 0.
  bool drain(RelayId id, Duration limit = 3s) {
    ask(id, request::Drain{});
    EXPECT_TRUE(run_until([&] { return machine(id).plane->drained(); }, limit));
    const bool owes_nothing = status(id).drain_debt.empty();
    kill(id);
    return owes_nothing;
  }

  /// Leaves the first relay of each of the first four sites, and returns the rest.
  std::vector<RelayId> shrink() {
    std::vector<RelayId> leaving = running();
    for (const char* city : std::span(kCities).first(4)) std::erase(leaving, relay_at(city));
    for (const RelayId id : leaving) EXPECT_TRUE(drain(id));
    run_for(1s);
    return leaving;
  }

  bool has_no_home_up(const MatchId& match) {
    return std::ranges::none_of(homes_of(match),
                                [&](RelayId home) { return machine(home).plane != nullptr; });
  }

  MatchId save_on_stand_ins() {
    std::uint64_t number = 1000;
    while (!has_no_home_up(numbered_match(number))) ++number;
    finish(any(), numbered_match(number));
    EXPECT_TRUE(is_saved_within(numbered_match(number), 1s));
    run_for(6s);
    return numbered_match(number);
  }

  void save_beyond_a_partition(const std::set<RelayId>& island) {
    for (const Relay& from : mesh().relays) {
      for (const Relay& to : mesh().relays) {
        if (island.contains(from.id) != island.contains(to.id)) machine(from.id).out_of_reach.insert(to.id);
      }
    }
    finish(*island.begin(), numbered_match(1));
    EXPECT_TRUE(is_saved_within(numbered_match(1), 1s));
    run_for(3s);
  }

  std::vector<RelayId> holders_of(const MatchId& match) {
    std::vector<RelayId> holders = running();
    std::erase_if(holders, [&](RelayId id) { return !machine(id).disk.copies().contains(match); });
    return holders;
  }

  std::size_t copies() {
    std::size_t count = 0;
    for (const Relay& relay : mesh().relays) count += machine(relay.id).disk.copies().size();
    return count;
  }

  std::set<MatchId> fed() {
    std::set<MatchId> matches;
    for (reply::Endings page{.more = true}; page.more;) {
      page = std::get<reply::Endings>(ask(any(), request::Endings{.cursor = page.next}));
      for (const MatchEnding& ending : page.endings) matches.insert(ending.match);
    }
    return matches;
  }
};

TEST(Drains, LeaveEveryResultAndEveryMatchWithRelaysThatStay) {
  for (const Plan& plan : {sites_of(4, 3), sites_of(12, 1)}) {
    Shrinking world(plan);
    world.save(200);
    std::vector<MatchId> live(60);
    for (MatchId& match : live) match = world.create("london").match;
    world.shrink();
    ASSERT_TRUE(std::ranges::any_of(live, [&](const MatchId& match) { return world.has_no_home_up(match); }));
    EXPECT_TRUE(world.reads_all());
    for (const MatchId& match : live) {
      EXPECT_TRUE(is<reply::Live>(world.ask(world.any(), request::LookUp{match})));
      world.ask(world.any(), request::End{match});
      ASSERT_TRUE(world.is_saved_within(match, 2s));
    }
    world.run_for(2s);
    EXPECT_TRUE(world.reads_all());
    EXPECT_EQ(world.fed(), world.shards().saved());
  }
}

TEST(Drains, OfOneSiteAtATimeCopyNothing) {
  for (const Plan& plan : {sites_of(4, 3), sites_of(2, 3), sites_of(8, 1), sites_of(1, 7)}) {
    Shrinking world(plan);
    world.save(100);
    const std::size_t before = world.copies();
    for (const RelayId id : world.running()) {
      EXPECT_TRUE(world.drain(id, 1s));
      EXPECT_EQ(world.copies(), before);
      world.start(id);
      EXPECT_TRUE(world.all_catch_up());
    }
  }
}

TEST(Drains, WaitForAHomeThatStaysToFetchWhatItMissed) {
  Shrinking world(cities(0, 3));
  const RelayId paris = world.relay_at("paris");
  world.kill(paris);
  world.save(50);
  world.run_for(6s);
  ASSERT_TRUE(world.drain(world.relay_at("london")));
  world.machine(paris).disk_delay = 300ms;
  world.start(paris);
  world.run_for(100ms);
  ASSERT_TRUE(world.drain(world.relay_at("amsterdam"), 10s));
  EXPECT_TRUE(world.reads_all());
}

TEST(Drains, FailIfTheRelayIsCutOffWithTheLastCopies) {
  Shrinking world(cities(0, 3));
  const RelayId paris = world.relay_at("paris");
  world.machine(paris).disk.set_full(true);
  world.save(10);
  ASSERT_TRUE(world.drain(world.relay_at("london")));
  world.machine(world.relay_at("amsterdam")).cut_off = true;
  EXPECT_FALSE(world.drain(world.relay_at("amsterdam"), 65s));
}

TEST(Drains, FailIfTheRelayRestartedBehindAPartitionWithTheLastCopies) {
  Shrinking world(cities(0, 3));
  const RelayId amsterdam = world.relay_at("amsterdam");
  world.machine(world.relay_at("paris")).disk.set_full(true);
  world.save(10);
  ASSERT_TRUE(world.drain(world.relay_at("london")));
  world.kill(amsterdam);
  world.machine(amsterdam).cut_off = true;
  world.start(amsterdam);
  world.run_for(3s);
  EXPECT_FALSE(world.drain(amsterdam, 65s));
}

TEST(Drains, OfTwoRelaysThatAreCutOffTogetherAreNotTakenForAStopOfTheMesh) {
  for (const std::size_t sites : {3, 5}) {
    Shrinking world(cities(0, sites));
    const std::set island{world.relay_at("london"), world.relay_at("paris")};
    world.save_beyond_a_partition(island);
    for (const RelayId id : island) world.machine(id).plane->drain(world.now());
    for (const RelayId id : island) EXPECT_FALSE(world.drain(id, 65s)) << sites;
  }
}

TEST(Drains, NorAreTheyIfTheRestHaveDrainedAndComeBackUnseen) {
  Shrinking world(cities(0, 3));
  ASSERT_TRUE(world.drain(world.relay_at("amsterdam")));
  const std::set island{world.relay_at("london"), world.relay_at("paris")};
  world.save_beyond_a_partition(island);
  world.start(world.relay_at("amsterdam"));
  world.run_for(3s);
  for (const RelayId id : island) world.machine(id).plane->drain(world.now());
  for (const RelayId id : island) EXPECT_FALSE(world.drain(id, 65s));
}

TEST(Drains, OfTheWholeMeshInTurnEndAtOnceAndOnlyTheLastIsUnsure) {
  Shrinking world;
  world.save(100);
  const std::vector<RelayId> all = world.running();
  for (const RelayId id : all) EXPECT_EQ(world.drain(id), id != all.back());
  EXPECT_THAT(world.machine(all.back()).disk.copies(), testing::SizeIs(100));
}

TEST(Drains, OfTheWholeMeshAtOnceCopyNothingAndFailOnlyIfARelayIsSilent) {
  for (const bool one_is_dead : {false, true}) {
    Shrinking world;
    world.save(100);
    const std::size_t before = world.copies();
    if (one_is_dead) world.stop({"paris"});
    world.run_for(2s);
    const std::vector<RelayId> all = world.running();
    for (const RelayId id : all) world.machine(id).plane->drain(world.now());
    for (const RelayId id : all) EXPECT_NE(world.drain(id, one_is_dead ? 65s : 1s), one_is_dead);
    EXPECT_EQ(world.copies(), before);
  }
}

TEST(Drains, OfTheWholeMeshEndWellThoughSomeNewsOfThemIsLost) {
  Shrinking world(sites_of(12, 3));
  world.save(100);
  world.loss = 0.05;
  for (const RelayId id : world.running()) {
    world.machine(id).plane->drain(world.now());
    world.run_for(10ms);
  }
  const auto have_all_left = [&] {
    for (const RelayId id : world.running()) {
      if (!world.machine(id).plane->drained()) continue;
      EXPECT_EQ(world.status(id).drain_debt, "");
      world.kill(id);
    }
    return world.running().empty();
  };
  EXPECT_TRUE(world.run_until(have_all_left, 10s));
}

TEST(Drains, OfEveryKeeperLeaveTheFeedToAnotherRelay) {
  Shrinking world(cities(0, 8));
  world.save(50);
  const Homes homes(world.mesh());
  for (const RelayId keeper : control::keepers_of(homes)) EXPECT_TRUE(world.drain(keeper));
  world.save(50);
  world.run_for(1s);
  EXPECT_THAT(world.fed(), testing::SizeIs(100));
}

TEST(StandIns, HandOnInTheirTurn) {
  Shrinking world;
  world.save(100);
  world.shrink();
  world.save(100);
  for (const char* city : {"london", "amsterdam", "paris"}) EXPECT_TRUE(world.drain(world.relay_at(city)));
  world.run_for(1s);
  EXPECT_THAT(world.shards().saved(), testing::SizeIs(200));
  EXPECT_TRUE(world.reads_all());
}

TEST(StandIns, GoOnAfterTheyHaveAllRestarted) {
  Shrinking world;
  world.shrink();
  const std::vector<RelayId> left = world.running();
  for (const RelayId id : left) world.kill(id);
  for (const RelayId id : left) world.start(id);
  world.run_for(2s);
  world.save_on_stand_ins();
  EXPECT_TRUE(world.reads_all());
}

TEST(StandIns, FeedTheLossOfAMatchWhoseHomesHaveAllDrained) {
  Shrinking world;
  std::set<MatchId> matches;
  while (matches.size() < 30) matches.insert(world.create("london").match);
  const std::vector<RelayId> all = world.running();
  for (const RelayId id : all) world.kill(id);
  for (const RelayId id : all) world.start(id);
  world.run_for(1s);
  world.shrink();
  world.run_for(2 * control::kLostAfter + 10s);
  EXPECT_EQ(world.fed(), matches);
}

TEST(StandIns, GiveEverythingBackWhenTheHomesReturn) {
  Shrinking world;
  world.save(100);
  const std::vector<RelayId> drained = world.shrink();
  world.save(100);
  for (const RelayId id : drained) world.start(id);
  EXPECT_TRUE(world.all_catch_up());
  world.run_for(30s);
  for (const MatchId& match : world.shards().saved())
    EXPECT_THAT(world.holders_of(match), testing::UnorderedElementsAreArray(world.homes_of(match)));
  EXPECT_TRUE(is<reply::NoSuchMatch>(world.ask(world.any(), request::ReadResult{numbered_match(999)})));
}

/// Homes that have compared with all relays but one site's would otherwise count as caught up.
TEST(StandIns, AreAskedBeforeAnyDenial) {
  Shrinking world;
  const std::vector<RelayId> drained = world.shrink();
  const MatchId match = world.save_on_stand_ins();
  const std::vector<RelayId> holders = world.holders_of(match);
  for (const RelayId id : std::span(holders).subspan(1)) world.restart(id, {});
  world.kill(holders[0]);
  for (const RelayId id : drained) world.start(id);
  world.run_for(20s);
  for (const RelayId id : world.running())
    EXPECT_TRUE(is<reply::Unavailable>(world.ask(id, request::ReadResult{match})));
  world.start(holders[0]);
  EXPECT_TRUE(world.all_catch_up());
  EXPECT_TRUE(world.reads_all());
}

TEST(StandIns, SaveNothingInPlaceOfHomesThatAreBack) {
  Shrinking world;
  const std::vector<RelayId> drained = world.shrink();
  const std::vector<RelayId> left = world.running();
  const MatchId match = in_slot(numbered_match(1), slot_of(world.save_on_stand_ins()));
  for (const RelayId id : drained) world.start(id);
  ASSERT_TRUE(world.all_catch_up());
  for (const RelayId id : drained) world.machine(id).out_of_reach.insert(left.begin(), left.end());
  for (const RelayId id : left) world.machine(id).out_of_reach.insert(drained.begin(), drained.end());
  world.run_for(3s);
  world.finish(left[0], match);
  EXPECT_FALSE(world.is_saved_within(match, 5s));
  EXPECT_TRUE(is<reply::NoSuchMatch>(world.ask(drained[0], request::ReadResult{match})));
}

}  // namespace
}  // namespace tw::test
