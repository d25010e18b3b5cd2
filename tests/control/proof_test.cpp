// "No such match" and "presumed lost" are said only on proof.
#include "control/results/home.h"
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

Plan three_sites(std::size_t relays) {
  return {{"london", relays}, {"amsterdam", relays}, {"paris", relays}};
}

std::vector<RelayId> ids_of(const std::vector<reply::Seat>& seats) {
  std::vector<RelayId> ids(seats.size());
  std::ranges::transform(seats, ids.begin(), &reply::Seat::id);
  return ids;
}

/// Cuts these off from the rest, and returns the rest.
std::vector<RelayId> part(World& world, const std::vector<RelayId>& island) {
  std::vector<RelayId> rest;
  for (const Relay& relay : world.mesh().relays) {
    if (std::ranges::count(island, relay.id) == 0) rest.push_back(relay.id);
  }
  for (const RelayId id : island) world.machine(id).out_of_reach.insert(rest.begin(), rest.end());
  for (const RelayId id : rest) world.machine(id).out_of_reach.insert(island.begin(), island.end());
  return rest;
}

std::vector<MatchId> create_at(World& world, RelayId via, std::size_t count) {
  request::Create create = world.lobby_in(world.site_of(via));
  create.pin = world.site_of(via);
  std::vector<MatchId> matches;
  for (std::size_t nth = 0; nth < count; ++nth) {
    const Reply reply = world.ask(via, create);
    if (const auto* const created = std::get_if<reply::Created>(&reply)) matches.push_back(created->match);
  }
  return matches;
}

/// How many of these the relay calls unknown or lost.
std::size_t denied(World& world, RelayId via, const std::vector<MatchId>& matches) {
  std::size_t denials = 0;
  for (const MatchId& match : matches) {
    world.ask(via, request::ReadResult{match}, [&](const Reply& reply) {
      denials += is<reply::NoSuchMatch>(reply) || is<reply::PresumedLost>(reply) ? 1 : 0;
    });
  }
  world.run_for(3500ms);
  return denials;
}

std::size_t losses_fed(World& world, RelayId via) {
  return std::ranges::count(std::get<reply::Endings>(world.ask(via, request::Endings{})).endings, true,
                            &MatchEnding::presumed_lost);
}

TEST(PresumedLost, IsNotSaidWhileTwoHomesThatMayHoldTheResultAreAway) {
  World world;
  const reply::Created created = world.create("london");
  const std::vector<RelayId> holders{created.seats[0].id, created.seats[1].id};
  const std::vector<RelayId> rest = part(world, holders);
  world.ask(holders[0], request::End{created.match});
  ASSERT_TRUE(world.is_saved_within(created.match, 3s));
  world.run_for(2 * control::kLostAfter);
  EXPECT_EQ(denied(world, rest[0], {created.match}), 0);
  world.report(rest[0], 1, report::Seeking{created.match});
  world.run_for(5s);
  EXPECT_THAT(world.shards().sightings(), testing::IsEmpty());
}

TEST(PresumedLost, IsNotSaidOfAMatchThatPlaysBeyondAPartition) {
  for (const std::size_t relays : {1, 4}) {
    Plan plan = europe(relays == 1 ? 5 : 8);
    for (MockMesh::SitePlan& site : plan) site.relays = relays;
    World world(plan);
    const std::vector<reply::Created> created{world.create("london"), world.create("london")};
    std::vector<RelayId> island = ids_of(created[0].seats);
    std::ranges::copy(ids_of(created[1].seats), std::back_inserter(island));
    const std::vector<RelayId> rest = part(world, island);
    world.run_for(2 * control::kLostAfter + 5s);
    EXPECT_EQ(denied(world, rest[0], {created[0].match, created[1].match}), 0);
  }
}

TEST(PresumedLost, IsNotSaidOfAMatchOnOneSiteThatIsCutOffWhileItsHomesRestart) {
  World world(europe(8));
  const RelayId london = world.relay_at("london");
  request::Create create = world.lobby_in("london");
  create.sites = {"london"};
  std::vector<MatchId> matches(16);
  for (MatchId& match : matches) match = std::get<reply::Created>(world.ask(london, create)).match;
  const std::vector<RelayId> rest = part(world, {london});
  for (const RelayId relay : rest) {
    world.kill(relay);
    world.start(relay);
    world.run_for(2s);
  }
  world.run_for(2 * control::kLostAfter + 5s);
  EXPECT_EQ(denied(world, rest[0], matches), 0);
}

TEST(PresumedLost, IsNotSaidOfAPairWhileEitherSeatIsBeyondAPartition) {
  World world(europe(8));
  request::Create create = world.lobby_in("london");
  create.sites = {"london", "paris"};
  const auto created = std::get<reply::Created>(world.ask(world.relay_at("london"), create));
  ASSERT_EQ(created.seats.size(), 2);
  const std::vector<RelayId> rest = part(world, {created.seats[0].id});
  world.run_for(2 * control::kLostAfter + 5s);
  EXPECT_EQ(denied(world, rest[0], {created.match}), 0);
}

// The homes cannot tell seats that lost the match from seats that it has left.
TEST(PresumedLost, IsNotSaidOfAGroupThatMayHavePassedToARelayBeyondAPartition) {
  for (const auto& sites : std::vector<std::vector<std::string>>{
           {"london", "paris", "amsterdam"}, {"london", "paris"}, {"london"}}) {
    World world(europe(8));
    request::Create create = world.lobby_in("london");
    create.sites = sites;
    const auto created = std::get<reply::Created>(world.ask(world.relay_at("london"), create));
    for (const reply::Seat& seat : created.seats) world.kill(seat.id);
    for (const reply::Seat& seat : created.seats) world.start(seat.id);
    const std::vector<RelayId> rest = part(world, {world.mesh().relays.back().id});
    world.run_for(2 * control::kLostAfter + 5s);
    EXPECT_EQ(denied(world, rest[0], {created.match}), 0);

    for (const Relay& relay : world.mesh().relays) world.machine(relay.id).out_of_reach.clear();
    world.run_for(control::kLostAfter);
    EXPECT_EQ(denied(world, rest[0], {created.match}), 1);
  }
}

TEST(PresumedLost, IsSaidOnceTheSeatsAreBackWithoutTheMatch) {
  World world(europe(8));
  const reply::Created created = world.create("london");
  for (const reply::Seat& seat : created.seats) world.kill(seat.id);
  for (const reply::Seat& seat : created.seats) world.start(seat.id);
  world.run_for(control::kLostAfter + 1s);
  EXPECT_TRUE(is<reply::PresumedLost>(world.ask(world.any(), request::LookUp{created.match})));
  world.report(world.any(), 1, report::Seeking{created.match});
  world.run_for(1s);
  EXPECT_EQ(std::get<down::Closed>(world.shards().sightings().at(0).answer).why,
            down::Closed::Why::kPresumedLost);
}

TEST(PresumedLost, IsFedThoughOneHomesDiskIsDead) {
  World world;
  const reply::Created created = world.create("london");
  const RelayId milan = world.relay_at("milan");
  world.machine(milan).disk.set_unreadable(true);
  for (const reply::Seat& seat : created.seats) world.kill(seat.id);
  for (const reply::Seat& seat : created.seats) world.start(seat.id);
  world.run_for(control::kLostAfter + 5s);
  EXPECT_EQ(losses_fed(world, world.any()), 1);
}

TEST(NoSuchMatch, IsNotSaidOfAMatchThatTwoSitesCreatedAlone) {
  World world(europe(8));
  const RelayId london = world.relay_at("london");
  const std::vector<RelayId> rest = part(world, {london, world.relay_at("amsterdam")});
  world.run_for(3s);
  const std::vector<MatchId> matches = create_at(world, london, 12);
  EXPECT_EQ(matches.size(), 12);
  EXPECT_EQ(denied(world, rest[0], matches), 0);
}

TEST(NoSuchMatch, IsNotSaidOfAMatchThatWasBornAsItsHomesWereCutOff) {
  World world(europe(8));
  const RelayId london = world.relay_at("london");
  const std::vector<RelayId> rest = part(world, {london, world.relay_at("amsterdam")});
  std::vector<MatchId> matches;
  for (int nth = 0; nth < 12; ++nth) {
    world.ask(london, world.lobby_in("london"), [&](const Reply& reply) {
      if (const auto* const created = std::get_if<reply::Created>(&reply)) matches.push_back(created->match);
    });
  }
  world.run_for(kRequestTimeout);
  EXPECT_FALSE(matches.empty());
  EXPECT_EQ(denied(world, rest[0], matches), 0);
}

TEST(LateReload, DeniesNoMatchThatTheLateRelayLeads) {
  World world(three_sites(1));
  const RelayId late = world.relay_at("london");
  const std::vector<MatchId> matches = create_at(world, late, 48);
  world.rewrite_mesh(three_sites(2));
  for (const char* site : {"amsterdam", "paris"}) world.reload(world.relay_at(site));
  world.run_for(3s);
  EXPECT_EQ(denied(world, world.relay_at("paris", 1), matches), 0);
  world.reload(late);
  EXPECT_EQ(denied(world, world.relay_at("paris", 1), matches), 0);
  EXPECT_TRUE(is<reply::NoSuchMatch>(world.ask(late, request::ReadResult{numbered_match(1)})));
}

TEST(LateReload, MakesTheLateRelayPresumeNothingLost) {
  World world(three_sites(1));
  const RelayId late = world.relay_at("london");
  const std::vector<MatchId> matches = create_at(world, world.relay_at("paris"), 48);
  world.rewrite_mesh(three_sites(2));
  for (const char* site : {"amsterdam", "paris"}) world.reload(world.relay_at(site));
  world.run_for(2 * control::kLostAfter + 5s);
  EXPECT_EQ(denied(world, late, matches), 0);
  world.reload(late);
  world.run_for(3s);
  EXPECT_EQ(losses_fed(world, late), 0);
}

TEST(LateReload, BeyondAPartitionDeniesNoMatchThatIsBornUnderTheNewFile) {
  World world(three_sites(1));
  const RelayId paris = world.relay_at("paris");
  world.rewrite_mesh(three_sites(2));
  const std::vector<RelayId> late{world.relay_at("london"), world.relay_at("amsterdam")};
  part(world, late);
  world.run_for(2s);
  world.reload(paris);
  world.run_for(2s);
  EXPECT_EQ(denied(world, late[0], create_at(world, paris, 24)), 0);
}

TEST(LateReload, OneOfTwoHomesThatIsCutOffWithTheOldFileHasNoMatchToDeny) {
  World world({{"london", 2}, {"paris"}});
  const RelayId late = world.relay_at("london");
  const std::set<RelayId> others{world.relay_at("london", 1), world.relay_at("paris")};
  world.machine(late).out_of_reach = others;
  for (const RelayId id : others) world.machine(id).out_of_reach = {late};
  world.run_for(5s);
  world.rewrite_mesh({{"london", 2}, {"paris"}, {"new-york"}});
  for (const RelayId id : others) world.reload(id);
  std::size_t created = 0;
  for (int nth = 0; nth < 30; ++nth) {
    const RelayId via = nth % 3 == 0 ? world.relay_at("new-york") : *std::next(others.begin(), nth % 2);
    const Reply reply = world.ask(via, world.lobby_in(world.site_of(via)));
    if (!is<reply::Created>(reply)) continue;
    ++created;
    EXPECT_FALSE(
        is<reply::NoSuchMatch>(world.ask(late, request::ReadResult{std::get<reply::Created>(reply).match})));
  }
  EXPECT_GT(created, 0U);
}

TEST(LateReload, NorDoHomesDenyAMatchThatWasBornUnderTheirFileAndSavedUnderTheNext) {
  for (Plan plan : {Plan{{"london", 2}, {"paris", 2}}, Plan{{"london", 2}, {"paris", 2}, {"milan", 2}}}) {
    World world(plan);
    std::vector<MatchId> matches(30);
    std::ranges::generate(matches, [&] { return world.create("paris").match; });
    std::set<RelayId> late;
    std::set<RelayId> others;
    for (const auto& site : plan) {
      (site.city == "paris" ? others : late).insert(world.relay_at(site.city));
      others.insert(world.relay_at(site.city, 1));
    }
    // It knows of them only by repair.
    world.restart(*late.begin(), {});
    world.run_for(5s);
    for (const RelayId id : late) world.machine(id).out_of_reach = others;
    for (const RelayId id : others) world.machine(id).out_of_reach = late;
    plan.push_back({"new-york"});
    world.rewrite_mesh(plan);
    for (const RelayId id : others) world.reload(id);
    world.run_for(5s);
    for (const MatchId& match : matches) world.ask(world.relay_at("paris"), request::End{match});
    for (const Duration wait : {2s, 120s}) {
      world.run_for(wait);
      ASSERT_GT(world.shards().saved().size(), 10U);
      EXPECT_EQ(denied(world, *late.begin(), matches), 0);
    }
  }
}

TEST(OneSite, ARelayThatJoinsDeniesNothingWhileTheFirstIsAway) {
  World world({{"london"}});
  std::vector<MatchId> matches(20);
  std::ranges::generate(matches, [&] { return world.play(); });
  const RelayId first = world.relay_at("london");
  world.kill(first);
  world.rewrite_mesh({{"london", 2}});
  world.run_for(2s);
  EXPECT_EQ(denied(world, world.relay_at("london", 1), matches), 0);
  EXPECT_FALSE(world.status(world.relay_at("london", 1)).caught_up);
}

TEST(OneSite, KeepsItsResultsThroughTheLossOfADisk) {
  for (const std::size_t relays : {2, 3, 7}) {
    World world({{"london", relays}});
    std::vector<MatchId> matches(20);
    std::ranges::generate(matches, [&] { return world.play(); });
    world.restart(world.relay_at("london", 1), {});
    for (const MatchId& match : matches)
      EXPECT_TRUE(is<reply::Saved>(world.ask(world.any(), request::ReadResult{match})));
  }
}

}  // namespace
}  // namespace tw::test
