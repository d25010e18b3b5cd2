#include "control/results/home.h"
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

TEST(Homes, AreOnDifferentSitesAndMoveLittleWhenOneIsAdded) {
  Plan plan = europe(7);
  plan[0].relays = 4;
  MockMesh world(plan);
  const Mesh before = world.mesh();
  plan.insert(plan.begin(), {"stockholm"});
  world.rewrite_mesh(plan);

  const Homes old_homes(before);
  const Homes new_homes(world.mesh());
  EXPECT_NE(old_homes.layout(), new_homes.layout());
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    std::set<std::string> sites;
    for (const RelayId home : new_homes.of(slot)) {
      sites.insert(world.site_of(home));
      EXPECT_TRUE(old_homes.includes(slot, home) || home == world.relay_at("stockholm"));
    }
    EXPECT_EQ(sites.size(), kHomesMax);
  }
}

TEST(Inquiry, FollowsAMatchFromBirthToResultThroughAnyRelay) {
  World world(europe(8));
  const MatchId match = world.create("london").match;
  const RelayId far = world.relay_at("warsaw");
  EXPECT_EQ(std::get<reply::Live>(world.ask(far, request::LookUp{match})).details.reference, "london");
  EXPECT_TRUE(is<reply::Running>(world.ask(far, request::ReadResult{match})));

  world.kill(world.relay_at("london"));
  EXPECT_EQ(std::get<reply::Live>(world.ask(far, request::LookUp{match})).details.whereabouts.epoch,
            Epoch{2});
  EXPECT_TRUE(is<reply::Ending>(world.ask(far, request::End{match})));
  ASSERT_TRUE(world.is_saved_within(match, 1s));
  EXPECT_EQ(std::get<reply::Saved>(world.ask(far, request::ReadResult{match})).result.outcome,
            to_string(match));
  EXPECT_TRUE(is<reply::Saved>(world.ask(far, request::LookUp{match})));
  EXPECT_TRUE(is<reply::Saved>(world.ask(far, request::End{match})));
}

TEST(Inquiry, LeavesOutAStandbyThatTheRelayAskedHasDroppedFromItsFile) {
  World world(europe(8));
  const reply::Created created = world.create("london");
  Plan smaller = europe(8);
  std::erase_if(smaller, [&](const auto& site) { return site.city == created.seats.at(1).site; });
  world.rewrite_mesh(smaller);
  const RelayId far = world.relay_at("warsaw");
  world.reload(far);

  using testing::Field;
  EXPECT_THAT(std::get<reply::Live>(world.ask(far, request::LookUp{created.match})).seats,
              testing::ElementsAre(Field(&reply::Seat::relay, created.seats.at(0).relay),
                                   Field(&reply::Seat::relay, created.seats.at(2).relay)));
}

TEST(Inquiry, TellsAPlayerWhereItsMatchIsOrHowItEnded) {
  World world(europe(8));
  const MatchId live = world.create("london").match;
  for (const MatchId& match : {live, world.play(), numbered_match(1)}) {
    world.report(world.relay_at("madrid"), 1, report::Seeking{match});
    world.run_for(300ms);
  }
  const auto& sightings = world.shards().sightings();
  ASSERT_EQ(sightings.size(), 3);
  EXPECT_EQ(std::get<Whereabouts>(sightings[0].answer).seats.front(), world.relay_at("london"));
  EXPECT_EQ(std::get<down::Closed>(sightings[1].answer).why, down::Closed::Why::kSaved);
  EXPECT_EQ(std::get<down::Closed>(sightings[2].answer).why, down::Closed::Why::kNoSuchMatch);
}

TEST(Inquiry, IsUnsureOfASilentMatchUntilItIsHeardAgain) {
  World world(europe(8));
  const reply::Created created = world.create("london");
  for (const reply::Seat& seat : created.seats) world.machine(seat.id).cut_off = true;
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(world.any(), request::LookUp{created.match})));
  world.run_for(control::kLostAfter);
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(world.any(), request::LookUp{created.match})));

  for (const reply::Seat& seat : created.seats) world.machine(seat.id).cut_off = false;
  world.run_for(500ms);
  EXPECT_TRUE(is<reply::Live>(world.ask(world.any(), request::LookUp{created.match})));
}

TEST(Inquiry, RefreshesThatACongestedLinkDropsLoseNoMatch) {
  World world;
  world.surge("london", 200);
  world.loss = 0.7;
  world.run_for(40s);
  world.loss = 0;
  world.run_for(5s);
  EXPECT_THAT(std::get<reply::Endings>(world.ask(world.any(), request::Endings{})).endings,
              testing::IsEmpty());
}

TEST(Inquiry, AMinorityOfHomesPresumesNothingAndTellsNoPlayer) {
  World world;
  const reply::Created created = world.create("london");
  for (const reply::Seat& seat : created.seats) world.kill(seat.id);
  world.run_for(control::kLostAfter);
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(world.any(), request::LookUp{created.match})));
  world.run_for(control::kLostAfter);
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(world.any(), request::LookUp{created.match})));
  world.report(world.any(), 1, report::Seeking{created.match});
  world.run_for(5s);
  EXPECT_THAT(world.shards().sightings(), testing::IsEmpty());
}

TEST(Inquiry, RestartedHomesAreRemindedOfLiveMatches) {
  World world(europe(8));
  const reply::Created created = world.create("london");
  for (const RelayId home : world.homes_of(created.match)) {
    if (home != created.seats[0].id && home != created.seats[1].id) world.restart(home, {});
  }
  EXPECT_TRUE(is<reply::Live>(world.ask(world.relay_at("warsaw"), request::LookUp{created.match})));
}

TEST(NoSuchResult, NeedsAllHomesButOne) {
  World world;
  const request::ReadResult read{numbered_match(1)};
  EXPECT_TRUE(is<reply::NoSuchMatch>(world.ask(world.any(), read)));
  world.kill(world.relay_at("milan"));
  EXPECT_TRUE(is<reply::NoSuchMatch>(world.ask(world.any(), read)));
  world.kill(world.relay_at("paris"));
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(world.any(), read)));
}

TEST(NoSuchResult, IsNotSaidWhileTheLastCopyIsOutOfReach) {
  World world;
  const MatchId match = numbered_match(1);
  const std::vector<RelayId> homes = world.homes_of(match);
  for (const int nth : {2, 3, 4}) world.machine(homes[nth]).cut_off = true;
  world.finish(homes[0], match);
  ASSERT_TRUE(world.is_saved_within(match, 1s));

  world.kill(homes[1]);
  world.restart(homes[0], {});
  for (const int nth : {2, 3, 4}) world.machine(homes[nth]).cut_off = false;
  world.run_for(5s);
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(homes[2], request::ReadResult{match})));
  world.start(homes[1]);
  EXPECT_TRUE(is<reply::Saved>(world.ask(homes[2], request::ReadResult{match})));
}

TEST(Saving, NeedsTwoSitesAndNoMore) {
  World world(europe(8));
  const MatchId match = numbered_match(1);
  const std::vector<RelayId> homes = world.homes_of(match);
  for (const int nth : {0, 1, 2, 3}) world.kill(homes[nth]);
  world.finish(homes[4], match);
  EXPECT_FALSE(world.is_saved_within(match, 1s));
  EXPECT_EQ(world.status(homes[4]).results_unsaved, 1);
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(homes[4], request::ReadResult{match})));

  world.start(homes[3]);
  world.finish(homes[4], match);
  EXPECT_TRUE(world.is_saved_within(match, 2s));
  world.run_for(100ms);
  world.kill(homes[3]);
  EXPECT_TRUE(is<reply::Saved>(world.ask(homes[4], request::ReadResult{match})));
}

/// A match on a mesh so large that its authority is none of its homes.
class BrokenLinks : public testing::Test {
 protected:
  BrokenLinks() {
    while (std::ranges::count(homes_, authority_) != 0 || homes_.empty()) {
      created_ = world_.create("london");
      authority_ = created_.seats.at(0).id;
      homes_ = world_.homes_of(created_.match);
    }
    for (const Relay& relay : world_.mesh().relays) {
      if (std::ranges::count(homes_, relay.id) +
              std::ranges::count(created_.seats, relay.id, &reply::Seat::id) ==
          0)
        bystander_ = relay.id;
    }
  }

  static Plan plan() {
    Plan sites = europe(8);
    for (MockMesh::SitePlan& site : sites) site.relays = 3;
    return sites;
  }

  void cut(RelayId from, RelayId to) { world_.machine(from).out_of_reach.insert(to); }

  World world_{plan()};
  reply::Created created_;
  RelayId authority_{};
  RelayId bystander_{};
  std::vector<RelayId> homes_;
};

TEST_F(BrokenLinks, AnAuthorityThatReachesNoHomeSavesItsResult) {
  for (const RelayId home : homes_) cut(authority_, home);
  EXPECT_TRUE(is<reply::Ending>(world_.ask(bystander_, request::End{created_.match})));
  ASSERT_TRUE(world_.is_saved_within(created_.match, 3s));
  EXPECT_GE(world_.copies_of(created_.match), 2);
}

TEST_F(BrokenLinks, AnAuthorityThatHearsOnlyOneLiveHomeSavesItsResult) {
  for (const int nth : {0, 1, 2}) {
    if (std::ranges::count(created_.seats, homes_[nth], &reply::Seat::id) == 0) world_.kill(homes_[nth]);
    cut(homes_[nth], authority_);
  }
  cut(homes_[3], authority_);
  EXPECT_TRUE(is<reply::Ending>(world_.ask(bystander_, request::End{created_.match})));
  EXPECT_TRUE(world_.is_saved_within(created_.match, 5s));
}

TEST_F(BrokenLinks, AMatchWhoseAuthorityReachesNoHomeIsNotPresumedLost) {
  for (const RelayId home : homes_) cut(authority_, home);
  world_.run_for(3 * control::kLostAfter);
  EXPECT_TRUE(is<reply::Live>(world_.ask(bystander_, request::LookUp{created_.match})));
}

TEST_F(BrokenLinks, ARelayThatReachesNeitherTheAuthorityNorAHomeEndsTheMatchAndReadsItsResult) {
  cut(bystander_, authority_);
  for (const RelayId home : homes_) cut(home, bystander_);
  EXPECT_TRUE(is<reply::Ending>(world_.ask(bystander_, request::End{created_.match})));
  ASSERT_TRUE(world_.is_saved_within(created_.match, 1s));
  EXPECT_TRUE(is<reply::Saved>(world_.ask(bystander_, request::ReadResult{created_.match})));
}

TEST_F(BrokenLinks, ARelayThatReachesAllButTheAuthorityEndsTheMatch) {
  cut(bystander_, authority_);
  EXPECT_TRUE(is<reply::Ending>(world_.ask(bystander_, request::End{created_.match})));
  EXPECT_TRUE(world_.is_saved_within(created_.match, 1s));
}

TEST(Saving, WorksOnSmallMeshes) {
  for (const std::size_t sites : {1, 2, 3, 4}) {
    World world(europe(sites));
    const MatchId match = world.play();
    EXPECT_EQ(world.copies_of(match), sites);
    EXPECT_TRUE(is<reply::Saved>(world.ask(world.any(), request::ReadResult{match})));
    EXPECT_TRUE(is<reply::NoSuchMatch>(world.ask(world.any(), request::ReadResult{numbered_match(1)})));
  }
}

TEST(Saving, OnTwoSitesWaitsForTheSecondAndOutlivesARestartOfTheFirst) {
  World world(europe(2));
  const RelayId london = world.relay_at("london");
  const RelayId amsterdam = world.relay_at("amsterdam");
  const MatchId match = numbered_match(1);
  world.kill(amsterdam);
  for (int second = 0; second < 20; ++second) {
    world.finish(london, match);
    world.run_for(1s);
  }
  EXPECT_FALSE(world.shards().saved().contains(match));
  EXPECT_THAT(std::get<reply::Unavailable>(world.ask(london, request::ReadResult{match})).why,
              testing::HasSubstr("on one site"));

  world.restart(london, MemoryStore(world.machine(london).disk));
  world.restart(amsterdam, {});
  world.run_for(2s);
  EXPECT_EQ(world.copies_of(match), 2U);
  EXPECT_TRUE(is<reply::Saved>(world.ask(amsterdam, request::ReadResult{match})));
}

TEST(Saving, AFullDiskIsNoCopy) {
  World world(europe(3));
  for (const char* site : {"london", "paris"}) world.machine(world.relay_at(site)).disk.set_full(true);
  const MatchId match = world.create("london").match;
  world.ask(world.any(), request::End{match});
  EXPECT_FALSE(world.is_saved_within(match, 10s));
  EXPECT_TRUE(is<reply::Running>(world.ask(world.any(), request::ReadResult{match})));
  EXPECT_EQ(world.status(world.relay_at("paris")).store_trouble, "the disk is full");

  world.machine(world.relay_at("paris")).disk.set_full(false);
  EXPECT_TRUE(world.is_saved_within(match, 2s));
  world.machine(world.relay_at("london")).disk.set_full(false);
  EXPECT_TRUE(world.run_until([&] { return world.copies_of(match) == 3; }, 20s));
}

TEST(Inquiry, NeverPresumesASavedMatchLostWhileItsCopiesCannotBeRead) {
  World world(europe(3));
  world.machine(world.relay_at("paris")).disk.set_full(true);
  const MatchId match = world.create("london").match;
  world.ask(world.any(), request::End{match});
  ASSERT_TRUE(world.is_saved_within(match, 2s));

  // Paris missed the result, and still remembers the match as running.
  for (const char* site : {"london", "amsterdam"})
    world.machine(world.relay_at(site)).disk.set_unreadable(true);
  world.run_for(3 * control::kLostAfter);
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(world.relay_at("paris"), request::ReadResult{match})));
  world.machine(world.relay_at("london")).disk.set_unreadable(false);
  EXPECT_TRUE(world.is_saved_within(match, 5s));
}

TEST(Inquiry, NeverPresumesASavedMatchLostWhileADetourReachesItsCopies) {
  World world;
  const MatchId match = world.create("london").match;
  const std::vector<RelayId> homes = world.homes_of(match);
  for (const int missed : {0, 1, 2}) world.machine(homes[missed]).disk.set_full(true);
  world.ask(world.any(), request::End{match});
  ASSERT_TRUE(world.is_saved_within(match, 2s));

  // The three still remember the match as running, and only one of them reaches the two copies.
  for (const int missed : {0, 1}) world.machine(homes[missed]).out_of_reach = {homes[3], homes[4]};
  for (Duration run{}; run < 2 * control::kLostAfter; run += 100ms) {
    world.ask(homes[0], request::ReadResult{match},
              [](const Reply& reply) { EXPECT_FALSE(is<reply::PresumedLost>(reply)); });
    world.run_for(100ms);
  }
  EXPECT_TRUE(is<reply::Saved>(world.ask(homes[0], request::ReadResult{match})));
}

/// A copy with no date gets one whenever it is next seen, and repair spreads that.
TEST(Saving, AHomeThatCannotTellTheDateTakesTheSenders) {
  World world;
  const RelayId paris = world.relay_at("paris");
  const RelayId milan = world.relay_at("milan");
  world.machine(paris).mute =
      true;  // It takes every other relay to be down, and so has nobody to agree with.
  world.machine(world.relay_at("london")).calendar_error = -10min;
  world.run_for(3s);
  const MatchId match = numbered_match(1);
  world.finish(world.relay_at("london"), match);
  world.run_for(300ms);
  const auto date_at = [&](RelayId home) { return world.machine(home).disk.copies().at(match).stored_at_s; };
  const std::int64_t today_s = to_ms(world.now().time_since_epoch()) / 1000;
  EXPECT_LE(std::abs(date_at(milan) - today_s), 1);
  EXPECT_LE(std::abs(date_at(paris) - today_s), 1);
}

TEST(Saving, ASlowDiskCostsOnlyTime) {
  World world(europe(3));
  for (const char* site : {"london", "paris"}) world.machine(world.relay_at(site)).disk_delay = 8s;
  const MatchId match = world.create("london").match;
  EXPECT_TRUE(is<reply::Ending>(world.ask(world.any(), request::End{match})));
  EXPECT_TRUE(is<reply::Live>(world.ask(world.any(), request::LookUp{match})));
  ASSERT_TRUE(world.is_saved_within(match, 20s));
  EXPECT_GE(world.copies_of(match), 2);
}

TEST(Saving, AReaderCompletesAWriteThatReachedOneHome) {
  World world;
  const MatchId match = numbered_match(1);
  const store::Copy copy{match, control::pack_result(lab::MockShards::result_of(match))};
  world.machine(world.relay_at("milan")).disk.execute({{0, store::Put{copy}}});
  EXPECT_TRUE(is<reply::Saved>(world.ask(world.any(), request::ReadResult{match})));
  EXPECT_GE(world.copies_of(match), 2);
}

// Whatever happens, short of losing two disks before repair: "saved" means two copies, and is for good.
TEST(Saving, NoAnswerIsWrongUnderRandomFaults) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    World world(europe(3 + seed % 6), seed);
    lab::Dice dice(seed);
    world.loss = 0.05;
    const auto some_relay = [&] { return world.mesh().relays[dice.below(world.mesh().relays.size())].id; };
    const RelayId flaky_disk = some_relay();
    std::set<MatchId> saved;
    for (std::uint64_t step = 0; step < 100; ++step) {
      const RelayId victim = some_relay();
      MockMesh::Machine& machine = world.machine(victim);
      machine.cut_off = dice.chance(0.2);
      machine.mute = dice.chance(0.1);
      machine.disk.set_full(dice.chance(0.2));
      machine.disk_delay = dice.chance(0.2) ? 700ms : 2ms;
      if (dice.chance(0.2)) world.restart(victim, victim == flaky_disk ? MemoryStore{} : machine.disk);
      world.finish(some_relay(), numbered_match(step));
      for (const MatchId& match : saved) {
        if (!dice.chance(0.1)) continue;
        world.ask(some_relay(), request::ReadResult{match}, [](const Reply& reply) {
          EXPECT_TRUE(is<reply::Saved>(reply) || is<reply::Unavailable>(reply)) << reply.index();
        });
      }
      world.run_for(dice.between(10ms, 400ms));
      for (const MatchId& match : world.shards().saved()) {
        const bool wiped = !world.machine(flaky_disk).disk.copies().contains(match);
        EXPECT_GE(world.copies_of(match) + (wiped ? 1 : 0), 2);
        saved.insert(match);
      }
    }
    EXPECT_GT(saved.size(), 20);
  }
}

}  // namespace
}  // namespace tw::test
