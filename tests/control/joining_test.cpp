// Relays that are in no mesh file.
#include "control/joining/applicant.h"
#include "control/joining/members.h"
#include "control/results/home.h"
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

Plan elastic(std::size_t joined) {
  Plan plan = europe(4);
  for (MockMesh::SitePlan& site : plan) site.joined = joined;
  return plan;
}

bool knows(World& world, RelayId viewer, RelayId other) {
  return world.machine(viewer).plane->view()->mesh->find(other) != nullptr;
}

bool all_see_each_other(World& world) {
  return std::ranges::all_of(world.mesh().relays, [&](const Relay& viewer) {
    return std::ranges::all_of(world.mesh().relays, [&](const Relay& other) {
      return knows(world, viewer.id, other.id) && world.sees_up(viewer.id, other.id);
    });
  });
}

reply::Created create_on_joined(World& world) {
  for (;;) {
    reply::Created created = world.create("london");
    if (std::ranges::all_of(created.seats, is_joined, &reply::Seat::id)) return created;
  }
}

TEST(JoinedRelays, FindEachOtherThoughDatagramsAreLostAndStoreNothing) {
  World world(elastic(0));
  const MatchId before = world.play();
  world.loss = 0.05;
  world.rewrite_mesh(elastic(5));
  EXPECT_TRUE(world.run_until([&] { return all_see_each_other(world); }, 3s));
  const MatchId after = create_on_joined(world).match;
  world.ask(world.any(), request::End{after});
  ASSERT_TRUE(world.is_saved_within(after, 3s));
  world.run_for(20s);
  for (const Relay& relay : world.mesh().joined()) {
    EXPECT_THAT(world.machine(relay.id).disk.copies(), testing::IsEmpty());
    for (const MatchId& match : {before, after})
      EXPECT_TRUE(is<reply::Saved>(world.ask(relay.id, request::ReadResult{match})));
  }
}

TEST(JoinedRelays, AreAllKnownToARestartedListedRelayOnceItIsReady) {
  for (const bool keeps_disk : {true, false}) {
    World world(elastic(3));
    const RelayId listed = world.relay_at("london");
    for (Duration away = 1s; away < 2s; away += 130ms) {
      world.kill(listed);
      world.run_for(away);
      if (!keeps_disk) world.machine(listed).disk = {};
      world.start(listed);
      ASSERT_TRUE(world.run_until([&] { return world.machine(listed).plane->ready(); }, 5s));
      for (const Relay& joined : world.mesh().joined()) ASSERT_TRUE(knows(world, listed, joined.id));
      world.run_for(3s);
    }
  }
}

TEST(JoinedRelays, AreOfferedNoSeatWhileTwoOfThemKnowNothingOfEachOther) {
  World world(elastic(3));
  world.loss = 0.3;
  world.rewrite_mesh(elastic(6));
  const auto hosts_for_a_listed_one = [&](const Relay& joined) {
    const std::shared_ptr<const MeshView> view = world.machine(world.relay_at("london")).plane->view();
    const Relay* const relay = view->mesh->find(joined.id);
    return relay != nullptr && view->of(*relay).can_host(world.machine(joined.id).games.front()->version());
  };
  std::vector<Relay> hosts;
  for (int step = 0; step < 20; ++step) {
    hosts.clear();
    std::ranges::copy_if(world.mesh().joined(), std::back_inserter(hosts), hosts_for_a_listed_one);
    // News takes a quarter of a second to show in a view.
    world.run_for(275ms);
    for (const Relay& one : hosts) {
      for (const Relay& other : hosts)
        ASSERT_TRUE(knows(world, one.id, other.id) || knows(world, other.id, one.id)) << "at step " << step;
    }
  }
  EXPECT_GT(hosts.size(), 20);
}

TEST(JoinedRelays, ThatVanishHoldUpNoRepairAndAreForgottenForGood) {
  World world(elastic(2));
  for (const std::string_view city : {"london", "paris"}) world.kill(world.relay_at(city, 1));
  const RelayId listed = world.relay_at("amsterdam");
  world.restart(listed, {});
  world.run_for(3s);
  EXPECT_TRUE(world.status(listed).caught_up);
  EXPECT_TRUE(is<reply::NoSuchMatch>(world.ask(listed, request::ReadResult{numbered_match(1)})));
  EXPECT_TRUE(knows(world, world.any(), world.relay_at("paris", 1)));

  world.run_for(kJoinedForgottenAfter);
  const auto is_remembered = [&] {
    return std::ranges::any_of(world.mesh().relays, [&](const Relay& relay) {
      return world.machine(relay.id).plane && knows(world, relay.id, world.relay_at("paris", 1));
    });
  };
  EXPECT_FALSE(world.run_until(is_remembered, 5s));
}

TEST(JoinedRelays, ThatAreForgottenProveNoLossAndComeBack) {
  World world(elastic(2));
  const reply::Created created = create_on_joined(world);
  for (const reply::Seat& seat : created.seats) {
    for (const Relay& other : world.mesh().relays) {
      if (std::ranges::count(created.seats, other.id, &reply::Seat::id) != 0) continue;
      world.machine(seat.id).out_of_reach.insert(other.id);
      world.machine(other.id).out_of_reach.insert(seat.id);
    }
  }
  const auto read = [&] { return world.ask(world.any(), request::ReadResult{created.match}); };
  world.run_for(kJoinedForgottenAfter + 5s);
  ASSERT_FALSE(knows(world, world.any(), created.seats[0].id));
  EXPECT_TRUE(is<reply::Unavailable>(read()));
  EXPECT_THAT(std::get<reply::Endings>(world.ask(world.any(), request::Endings{})).endings,
              testing::Contains(testing::Field(&MatchEnding::match, created.match)));

  // Now nobody on this side remembers a joined relay, or where the match was.
  for (const Relay& relay : world.mesh().relays) {
    if (std::ranges::count(created.seats, relay.id, &reply::Seat::id) == 0) world.kill(relay.id);
  }
  for (const Relay& relay : world.mesh().listed()) world.start(relay.id);
  world.run_for(2 * control::kLostAfter);
  EXPECT_TRUE(is<reply::Unavailable>(read()));

  for (const Relay& relay : world.mesh().relays) world.machine(relay.id).out_of_reach.clear();
  world.run_for(2s);
  EXPECT_TRUE(is<reply::Live>(world.ask(world.any(), request::LookUp{created.match})));
}

TEST(JoinedRelays, F951ThatAreEntryRelaysAreNotForgottenByAMinority) {
  Plan plan = elastic(1);
  for (MockMesh::SitePlan& site : plan) site.joined_are_entries = true;
  World world(plan);
  const RelayId entry = world.relay_at("paris", 1);
  const RelayId listed = world.relay_at("london");
  world.run_for(3s);
  world.machine(listed).cut_off = true;
  world.run_for(2 * kJoinedForgottenAfter);
  world.machine(listed).cut_off = false;
  EXPECT_FALSE(world.run_until([&] { return !knows(world, listed, entry); }, 5s));
  world.kill(entry);
  EXPECT_TRUE(world.run_until([&] { return !knows(world, listed, entry); }, kJoinedForgottenAfter + 5s));
}

TEST(JoinedRelays, FollowAMeshFileThatReplacesTheRelayTheyJoinedBy) {
  World world(elastic(1));
  const RelayId joined = world.relay_at("london", 1);
  Plan plan = elastic(1);
  plan.push_back({"milan"});
  world.kill(world.relay_at("london"));
  world.rewrite_mesh(plan);
  for (const std::string_view city : {"amsterdam", "paris", "frankfurt"}) world.reload(world.relay_at(city));
  world.run_for(3s);
  ASSERT_TRUE(knows(world, joined, world.relay_at("milan")));
  EXPECT_TRUE(world.sees_up(joined, world.relay_at("milan")));
}

TEST(JoinedRelays, StopWhenTheirSiteLeavesTheMeshFile) {
  World world(elastic(1));
  Plan plan = elastic(1);
  plan.pop_back();
  world.kill(world.relay_at("frankfurt"));
  world.rewrite_mesh(plan);
  for (const Relay& relay : world.mesh().listed()) world.reload(relay.id);
  world.run_for(2s);
  EXPECT_THAT(world.status(world.relay_at("frankfurt", 1)).dismissal,
              testing::HasSubstr("no site \"frankfurt\""));
  EXPECT_FALSE(world.status(world.relay_at("paris", 1)).drained);
}

TEST(JoinedRelays, ThatHaveMissedAWholeRotationDrain) {
  World world(elastic(1));
  const RelayId late = world.relay_at("paris", 1);
  world.machine(late).cut_off = true;
  Mesh mesh = world.mesh();
  const auto take_up = [&] {
    for (const Relay& relay : world.mesh().listed()) {
      const MockMesh::Machine& its = world.machine(relay.id);
      ASSERT_FALSE(its.plane->reload(std::make_shared<Mesh>(mesh), its.games, world.now(), true));
    }
    world.run_for(2s);
  };
  mesh.other_secret = derive({}, "new");
  for (const Relay& relay : world.mesh().joined()) {
    if (relay.id != late) world.machine(relay.id).plane->take_secret(*mesh.other_secret);
  }
  take_up();
  std::swap(mesh.secret, *mesh.other_secret);
  take_up();
  mesh.other_secret.reset();
  take_up();

  world.machine(late).cut_off = false;
  world.run_for(kJoinedForgottenAfter / 2);
  EXPECT_FALSE(world.status(late).draining);
  world.run_for(kJoinedForgottenAfter / 2);
  EXPECT_TRUE(world.status(late).drained);
  EXPECT_THAT(world.status(late).dismissal, testing::HasSubstr("secret"));
  EXPECT_FALSE(world.status(world.relay_at("london", 1)).draining);
}

TEST(JoinedRelays, HoldUpTheOnlyListedRelayIfTheyStopTooAndOtherwiseFailItsDrain) {
  for (const bool stop_too : {false, true}) {
    Plan plan = elastic(1);
    plan.resize(1);
    World world(plan);
    const RelayId listed = world.relay_at("london");
    const RelayId joined = world.relay_at("london", 1);
    std::optional<MatchId> match;
    for (const Reply& reply : world.surge("london", 20)) {
      const auto& created = std::get<reply::Created>(reply);
      if (!match && created.seats[0].id == joined) match = created.match;
      if (match != created.match) world.ask(listed, request::End{created.match});
    }
    world.run_for(2s);
    world.ask(listed, request::Drain{});
    world.run_for(600ms);
    if (stop_too) world.ask(joined, request::Drain{});
    world.run_for(3s);
    EXPECT_NE(world.status(listed).drained, stop_too);
    EXPECT_THAT(world.status(listed).drain_debt, testing::HasSubstr("matches on joined"));
    if (!stop_too) continue;
    world.ask(joined, request::End{match.value()});
    EXPECT_TRUE(world.run_until([&] { return world.machine(listed).plane->drained(); }, 5s));
    EXPECT_EQ(world.status(listed).drain_debt, "");
    EXPECT_TRUE(world.machine(listed).disk.copies().contains(match.value()));
  }
}

TEST(JoinedRelays, AsManyAsSitesWantTakeARisingLoadAndAreNotWantedAfterIt) {
  Plan plan = elastic(0);
  World world(plan);
  world.shards().match_cost = 0.02;
  world.shards().standby_cost = 0.005;
  std::vector<MatchId> matches;
  for (int step = 0; step < 30; ++step) {
    for (const Reply& reply : world.surge("london", 5)) {
      ASSERT_TRUE(is<reply::Created>(reply)) << matches.size();
      matches.push_back(std::get<reply::Created>(reply).match);
    }
    world.run_for(2s);
    const reply::Status status = world.status(world.any());
    for (MockMesh::SitePlan& site : plan)
      site.joined = std::max<std::size_t>(site.joined, status.scales.at(site.city).threads_wanted);
    world.rewrite_mesh(plan);
  }
  // The matches take 4.5 threads, and the reserve for their site's loss nearly as many.
  EXPECT_THAT(world.mesh().relays.size(), testing::AllOf(testing::Gt(9), testing::Lt(24)));
  for (const MatchId& match : matches) world.ask(world.any(), request::End{match});
  world.run_for(10s);
  for (const auto& [site, scale] : world.status(world.any()).scales)
    EXPECT_EQ(scale.threads_wanted, 0) << site;
}

TEST(ASharedName, F718GoesToTheNewerRelayInWhateverOrderTheyAreHeardOf) {
  const World world(elastic(2));
  std::vector<joining::Member> twins;
  for (const int nth : {2, 1}) {
    Relay relay = *world.mesh().find(world.relay_at("paris", nth));
    relay.name = "twin";
    relay.started_ms = std::ssize(twins);
    twins.push_back({relay, "paris"});
  }
  for (const std::size_t first : {0, 1}) {
    joining::Members members;
    members.hear_of(twins[first], world.now());
    members.hear_of(twins[1 - first], world.now() + 1s);
    const auto mesh = members.add_to(std::make_shared<const Mesh>(world.mesh()));
    EXPECT_EQ(mesh->find(twins[1].relay.id)->name, "twin");
  }
}

struct Posted : Outlet {
  ByteSpan datagram(const Address& /*to*/, std::size_t size, Instant /*not_after*/) override {
    return datagrams.emplace_back(size);
  }
  std::vector<Bytes> datagrams;
};

TEST(Applicant, NamesAnotherReleaseAndTakesNoAnswerToAnothersQuestion) {
  const Address listed = Address::from_v4({10, 0, 0, 1}, 1);
  joining::Applicant applicant({{}, "london"}, {Secret{}}, derive({}, "one"));
  joining::Applicant other({{}, "london"}, {Secret{}}, derive({}, "other"));
  Posted posted;
  applicant.ask(listed, posted);
  other.ask(listed, posted);
  Bytes foreign = posted.datagrams[0];
  ++foreign[1];
  bounce(std::get<joining::Unopened>(joining::EnvelopeReader().read(foreign, {})), {}, posted);
  Bytes& bounced = posted.datagrams.back();
  EXPECT_LT(bounced.size(), foreign.size());
  ++bounced[1];
  applicant.receive(bounced);
  other.receive(bounced);
  EXPECT_THAT(applicant.refusal_by(listed), testing::Optional(testing::HasSubstr("another release")));
  EXPECT_EQ(other.refusal_by(listed), std::nullopt);
}

}  // namespace
}  // namespace tw::test
