#include "tests/control/fixture.h"

namespace tw::test {
namespace {

class Repair : public testing::Test {
 protected:
  /// Puts results straight onto the disks of those homes that are up.
  void plant(std::size_t count, const std::function<MatchId(std::uint64_t)>& name = numbered_match) {
    const Homes homes(world.mesh());
    for (std::size_t nth = 0; nth < count; ++nth) {
      const MatchId match = planted.emplace_back(name(planted.size()));
      const store::Job job{
          0, store::Put{{match, control::pack_result(lab::MockShards::result_of(match)), true}}};
      for (const RelayId home : homes.of(match)) {
        if (world.machine(home).plane) world.machine(home).disk.execute({job});
      }
    }
  }

  bool every_home_has_its_copies() {
    const Homes homes(world.mesh());
    return std::ranges::all_of(planted, [&](const MatchId& match) {
      return std::ranges::all_of(
          homes.of(match), [&](RelayId home) { return world.machine(home).disk.copies().contains(match); });
    });
  }

  bool catches_up(RelayId id, Duration limit) {
    return world.run_until([&] { return world.status(id).caught_up; }, limit).has_value();
  }

  World world{europe(7)};
  const RelayId paris = world.relay_at("paris");
  std::vector<MatchId> planted;
};

TEST_F(Repair, RefillsAnEmptyDiskThroughLoss) {
  plant(3000);
  world.loss = 0.03;
  world.restart(paris, {});
  ASSERT_TRUE(catches_up(paris, 20s));
  EXPECT_TRUE(every_home_has_its_copies());
}

TEST_F(Repair, FetchesEachResultOnceThoughFourHomesOfferIt) {
  world.kill(paris);
  plant(20'000);
  world.start(paris);
  ASSERT_TRUE(catches_up(paris, 20s));
  EXPECT_TRUE(every_home_has_its_copies());
  EXPECT_EQ(world.status(paris).counters.results_repaired, world.machine(paris).disk.copies().size());
}

TEST_F(Repair, BringsAnOldDiskUpToDate) {
  plant(500);
  const MemoryStore old = world.machine(paris).disk;
  plant(500);
  world.restart(paris, old);
  ASSERT_TRUE(catches_up(paris, 5s));
  EXPECT_TRUE(every_home_has_its_copies());
}

TEST_F(Repair, ReplacesACorruptCopyAndDoesNotVouchMeanwhile) {
  plant(100);
  MemoryStore& disk = world.machine(paris).disk;
  disk.corrupt(MatchId{disk.copies().begin()->first});
  ASSERT_TRUE(world.run_until([&] { return !world.status(paris).caught_up; }, 2s));
  ASSERT_TRUE(catches_up(paris, 5s));
  EXPECT_TRUE(every_home_has_its_copies());
  EXPECT_EQ(world.status(paris).counters.store_damages, 1);
}

TEST_F(Repair, WaitsForAHomeThatMayHoldTheOnlyCopy) {
  const MatchId match = numbered_match(1);
  const std::vector<RelayId> homes = world.homes_of(match);
  const store::Put put{{match, control::pack_result(lab::MockShards::result_of(match)), true}};
  world.kill(homes[0]);
  world.machine(homes[0]).disk.execute({{0, put}});
  world.restart(homes[1], {});  // It had the second copy.
  world.run_for(3s);

  EXPECT_FALSE(world.status(homes[1]).caught_up);
  EXPECT_THAT(world.status(homes[1]).awaited, testing::ElementsAre(world.mesh().find(homes[0])->name));
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(homes[2], request::ReadResult{match})));
  world.start(homes[0]);
  EXPECT_TRUE(catches_up(homes[1], 3s));
  EXPECT_TRUE(is<reply::Saved>(world.ask(homes[2], request::ReadResult{match})));
}

TEST_F(Repair, ABrokenLinkBetweenTwoHomesDoesNotHoldUpNoSuchMatch) {
  const request::ReadResult read{numbered_match(1)};
  const std::vector<RelayId> homes = world.homes_of(read.match);
  world.machine(homes[0]).out_of_reach = {homes[1]};
  world.restart(homes[0], {});
  world.restart(homes[1], {});
  world.run_for(3s);
  EXPECT_TRUE(is<reply::NoSuchMatch>(world.ask(homes[2], read)));
  EXPECT_TRUE(is<reply::NoSuchMatch>(world.ask(homes[0], read)));
  // Neither of the two can speak for the other, once no detour reaches it.
  world.machine(homes[1]).cut_off = true;
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(homes[0], read)));
}

TEST_F(Repair, DoesNotWaitForARelayThatSharesNoSlot) {
  Plan plan = europe(7);
  plan[0].relays = 2;
  World large(plan);
  const RelayId survivor = large.relay_at("london", 0);
  large.kill(large.relay_at("london", 1));
  large.restart(survivor, {});
  large.run_for(3s);
  EXPECT_TRUE(large.status(survivor).caught_up);
}

TEST_F(Repair, ForgetsEntryRelaysThatLeaveTheMeshFileBeforeItHasCaughtUp) {
  Plan plan = europe();
  plan[0].entries = plan[1].entries = 1;
  World mesh(plan);
  const RelayId patient = mesh.relay_at("paris");
  const RelayId late = mesh.relay_at("milan");
  for (const RelayId id : {mesh.relay_at("london", 1), mesh.relay_at("amsterdam", 1), late}) mesh.kill(id);
  mesh.restart(patient, {});
  mesh.run_for(2s);
  mesh.rewrite_mesh(europe());
  mesh.reload(patient);
  mesh.start(late);
  mesh.run_for(2s);
  EXPECT_TRUE(mesh.status(patient).caught_up);
}

/// Entry relays share no slot with anyone, as most relays of a large mesh do not.
TEST_F(Repair, BringsAMissedResultAsSoonAmongManyRelaysAsAmongFew) {
  Plan plan = europe();
  for (MockMesh::SitePlan& site : plan) site.entries = 30;
  World large(plan);
  const MatchId match = numbered_match(1);
  const store::Job job{0, store::Put{{match, control::pack_result(lab::MockShards::result_of(match)), true}}};
  const std::vector<RelayId> homes = large.homes_of(match);
  for (const RelayId home : std::span(homes).first(4)) large.machine(home).disk.execute({job});
  EXPECT_TRUE(large.run_until([&] { return large.copies_of(match) == 5; }, 13s));
}

// One slot as full as each would be with 40 million results.
TEST_F(Repair, CostsWhatIsMissingNotWhatIsStored) {
  const Homes homes(world.mesh());
  std::uint8_t first_byte = 0;
  while (!homes.includes(static_cast<Slot>(first_byte << 4), paris)) ++first_byte;
  const auto in_one_slot = [&](std::uint64_t number) {
    MatchId match = numbered_match(number);
    match.bytes[0] = first_byte;
    match.bytes[1] &= 0x0f;
    return match;
  };
  plant(10'000, in_one_slot);
  world.run_for(3s);  // The feed's keepers pull their endings, which is no cost of repair.
  world.kill(paris);
  plant(3, in_one_slot);
  const std::uint64_t before = world.bytes_sent();
  world.start(paris);
  ASSERT_TRUE(catches_up(paris, 2s));
  EXPECT_TRUE(every_home_has_its_copies());
  EXPECT_LT(world.bytes_sent() - before, 10'000 * sizeof(MatchId) / 2);
}

TEST_F(Repair, WhatHomesSaidUnderTheOldMeshFileDeniesNothing) {
  const MatchId match = numbered_match(1);
  const RelayId milan = world.relay_at("milan");
  const RelayId london = world.relay_at("london");
  for (const RelayId home : {milan, london}) {
    world.machine(home).cut_off = true;
    world.machine(home).disk.execute(
        {{1, store::Put{{match, control::pack_result({.match = match}), true}}}});
  }
  std::optional<Reply> reply;
  world.ask(paris, request::ReadResult{match}, [&](Reply given) { reply = std::move(given); });
  world.run_for(1050ms);
  world.rewrite_mesh(europe(4));
  ASSERT_FALSE(world.offer_mesh(paris, true));
  world.run_for(3s);
  EXPECT_TRUE(is<reply::Unavailable>(reply.value()));
}

TEST_F(Repair, CopiesFollowTheMeshFileAndNoneIsDeniedOnTheWay) {
  plant(400);
  const std::vector<Relay> old_relays = world.mesh().relays;
  Plan plan = europe(6);
  for (const char* city : {"berlin", "dublin", "barcelona", "brussels", "athens", "stockholm"})
    plan.push_back({city, 2});
  world.rewrite_mesh(plan);

  std::size_t next = 0;
  const auto read_a_few = [&] {
    for (int count = 0; count < 40; ++count) {
      world.ask(world.relay_at("berlin"), request::ReadResult{planted[next++ % planted.size()]},
                [](const Reply& reply) { EXPECT_FALSE(is<reply::NoSuchMatch>(reply)); });
    }
    world.run_for(500ms);
  };
  for (const Relay& relay : old_relays) {
    read_a_few();
    if (world.mesh().find(relay.id) != nullptr) world.reload(relay.id);
  }
  world.kill(world.relay_at("warsaw"));
  for (int round = 0; round < 10; ++round) read_a_few();

  EXPECT_TRUE(every_home_has_its_copies());
  for (const MatchId& match : planted) EXPECT_EQ(world.copies_of(match), kHomesMax);
  EXPECT_TRUE(is<reply::NoSuchMatch>(world.ask(paris, request::ReadResult{numbered_match(999)})));
}

TEST_F(Repair, CountsNoCopyAsLostThatItsRelayNeverHad) {
  plant(100);
  const std::vector<Relay> earlier = world.mesh().relays;
  world.rewrite_mesh(europe(8));
  for (const Relay& relay : earlier) world.reload(relay.id);
  ASSERT_TRUE(world.run_until([&] { return every_home_has_its_copies(); }, 20s));
  const std::uint64_t repaired = world.status(world.relay_at("stockholm")).counters.results_repaired;
  EXPECT_EQ(repaired, 0U);
}

TEST_F(Repair, CountsEachLostCopyOnceAndNoneWhoseDateItOnlyCompared) {
  world.shards().dates_results = false;
  world.kill(world.relay_at("milan"));  // So no date is fixed.
  const RelayId home = world.relay_at("paris");
  world.play();
  MemoryStore backup = world.machine(home).disk;
  backup.lineage = {};
  world.play();
  world.restart(home, backup);
  world.run_for(10s);
  EXPECT_EQ(world.status(home).counters.results_repaired, 1U);
}

}  // namespace
}  // namespace tw::test
