// What the mesh knows, and what it guards, while its homes change.
#include "control/results/home.h"
#include "tests/base/known_bug.h"
#include "tests/control/operator.h"

namespace tw::test {
namespace {

void restart_whole(Operator& world, RelayId id) {
  world.restart(id, MemoryStore(world.machine(id).disk));
}

TEST(MidChange, ANewcomerThatLosesItsDiskKeepsTheRelayThatHasTheOtherCopy) {
  Operator world(cities(0, 3));
  world.stop({"paris"});
  ASSERT_EQ(world.roll_out(cities(0, 4)), 0);
  world.run_for(3s);
  const RelayId amsterdam = world.relay_at("amsterdam");
  world.machine(amsterdam).cut_off = true;
  world.save(20);
  ASSERT_EQ(world.shards().saved().size(), 20);
  world.stop({"london"});
  world.machine(amsterdam).cut_off = false;
  restart_whole(world, amsterdam);
  world.restart(world.relay_at("frankfurt"), {});
  world.run_for(3s);
  EXPECT_EQ(world.roll_out(cities(1, 4)), 1);
}

TEST(MidChange, F102OneThatLearnsOfItsLostDiskOnlyAfterTheRemovalDeniesNothing) {
  Operator world(cities(0, 3));
  world.stop({"paris"});
  ASSERT_EQ(world.roll_out(cities(0, 4)), 0);
  world.run_for(3s);
  world.stop({"amsterdam"});
  world.save(20);
  ASSERT_EQ(world.shards().saved().size(), 20);
  world.stop({"london"});
  const RelayId frankfurt = world.relay_at("frankfurt");
  world.restart(frankfurt, {});
  world.start(world.relay_at("paris"));
  world.run_for(3s);
  if (world.roll_out(cities(1, 4)) > 0) world.rewrite_mesh(cities(0, 4));
  world.start(world.relay_at("amsterdam"));
  world.run_for(10s);
  for (const MatchId& match : world.shards().saved())
    EXPECT_FALSE(is<reply::NoSuchMatch>(world.ask(frankfurt, request::ReadResult{match})));
}

TEST(MidChange, AFormerHomeThatLosesItsDiskKeepsTheRelayThatHasTheOtherCopy) {
  Operator world(cities(0, 2));
  world.save(50);
  const auto fill_new_disks = [&](bool full) {
    for (std::size_t city = 2; city < kCities.size(); ++city)
      world.machine(world.relay_at(kCities.at(city))).disk.set_full(full);
  };
  ASSERT_EQ(world.roll_out(cities(0, kCities.size())), 0);
  fill_new_disks(true);
  const RelayId amsterdam = world.relay_at("amsterdam");
  world.restart(amsterdam, {});
  world.run_for(5s);
  world.rewrite_mesh(cities(1, kCities.size()));
  ASSERT_TRUE(world.offer_mesh(amsterdam));

  world.rewrite_mesh(cities(0, kCities.size()));
  fill_new_disks(false);
  ASSERT_TRUE(world.all_catch_up());
  world.stop({"london"});
  EXPECT_EQ(world.roll_out(cities(1, kCities.size())), 0);
  EXPECT_TRUE(world.reads_all());
}

/// Results are saved on London and Amsterdam alone. All stop, and all but London start with a file without
/// it.
class Stranding : public Operator {
 public:
  Stranding(std::size_t sites, const std::function<void(MemoryStore&)>& harm) : Operator(cities(0, sites)) {
    const std::vector<RelayId> all = running();
    for (const RelayId id : std::span(all).subspan(2)) kill(id);
    save(40);
    stop({"london", "amsterdam"});
    harm(machine(amsterdam).disk);
    rewrite_mesh(cities(1, sites));
    for (const RelayId id : std::span(all).subspan(1)) {
      EXPECT_EQ(objection_of(id), std::nullopt);
      start(id);
    }
  }

  std::size_t denials() {
    return std::ranges::count_if(shards().saved(), [&](const MatchId& match) {
      return is<reply::NoSuchMatch>(ask(running().back(), request::ReadResult{match}));
    });
  }

  const RelayId amsterdam = relay_at("amsterdam");
};

TEST(MidChange, ARelayThatStartsEmptyWithoutItsFellowHomeKeepsTheMeshWaitingForIt) {
  for (const std::size_t sites : {3, 5}) {
    SCOPED_TRACE(sites);
    Stranding world(sites, [](MemoryStore& disk) { disk = {}; });
    ASSERT_EQ(world.shards().saved().size(), 40);
    EXPECT_EQ(world.denials(), 0);
    restart_whole(world, world.amsterdam);
    world.run_for(20s);
    EXPECT_EQ(world.denials(), 0);
    for (const RelayId id : world.running()) EXPECT_FALSE(world.status(id).caught_up);

    ASSERT_EQ(world.roll_out(cities(0, sites)), 0);
    world.start(world.relay_at("london"));
    EXPECT_TRUE(world.all_catch_up());
    EXPECT_TRUE(world.reads_all());
  }
}

TEST(MidChange, SoDoesOneThatFindsItsDiskDamagedUntilTheOperatorGivesUp) {
  Stranding world(3, [](MemoryStore& disk) {
    while (!disk.copies().empty()) disk.corrupt(MatchId{disk.copies().begin()->first});
  });
  world.run_for(20s);
  EXPECT_EQ(world.denials(), 0);
  MemoryStore without_layout = world.machine(world.amsterdam).disk;
  without_layout.lineage = {.refilling = false};
  world.restart(world.amsterdam, without_layout);
  EXPECT_TRUE(world.all_catch_up());
}

TEST(MidChange, NeedsNoOperatorIfTheRelaysThatStayHaveEveryResult) {
  Operator world(cities(0, 5));
  world.save(10);
  const std::vector<RelayId> all = world.running();
  for (const RelayId id : all) world.kill(id);
  world.machine(world.relay_at("amsterdam")).disk = {};
  world.rewrite_mesh(cities(1, 5));
  for (const RelayId id : std::span(all).subspan(1)) world.start(id);
  const bool caught_up = world.all_catch_up();
  EXPECT_TRUE(world.reads_all());
  KNOWN_BUG("F139") EXPECT_TRUE(caught_up);
  // Such a result could be on the removed disk and the lost one alone.
  for (const RelayId id : world.running())
    EXPECT_TRUE(is<reply::Unavailable>(world.ask(id, request::ReadResult{numbered_match(1000)})));
}

/// All but London and Amsterdam miss 40 results. London is removed, and Amsterdam starts on an empty disk.
class Missing : public Operator {
 public:
  explicit Missing(std::size_t sites) : Operator(cities(0, sites)), sites_(sites), others_(running()) {
    others_.erase(others_.begin(), others_.begin() + 2);
  }

  void reload_the_others() {
    rewrite_mesh(cities(1, sites_));
    for (const RelayId id : others_) EXPECT_FALSE(offer_mesh(id));
  }

  void save_without_the_others() {
    for (const RelayId id : others_) machine(id).cut_off = true;
    for (std::uint64_t number = 0; number < 40; ++number) finish(london_, numbered_match(number));
    run_for(500ms);
    EXPECT_EQ(shards().saved().size(), 40);
    kill(london_);
    kill(amsterdam_);
    for (const RelayId id : others_) machine(id).cut_off = false;
  }

  bool denies_after_the_restart() {
    restart(amsterdam_, {});
    run_for(5s);
    return is<reply::NoSuchMatch>(ask(others_[0], request::ReadResult{*shards().saved().begin()}));
  }

  bool recovers_with_london() {
    EXPECT_EQ(roll_out(cities(0, sites_)), 0);
    start(relay_at("london"));
    return all_catch_up() && reads_all();
  }

 private:
  std::size_t sites_;
  std::vector<RelayId> others_;
  const RelayId london_ = relay_at("london");
  const RelayId amsterdam_ = relay_at("amsterdam");
};

TEST(MidChange, SoDoesOneWhoseOtherFellowWasOnlyCutOff) {
  for (const std::size_t sites : {3, 5}) {
    SCOPED_TRACE(sites);
    Missing world(sites);
    world.save_without_the_others();
    world.reload_the_others();
    EXPECT_FALSE(world.denies_after_the_restart());
    EXPECT_TRUE(world.recovers_with_london());
  }
}

TEST(MidChange, SoDoesOneWhoseOtherFellowWasCutOffAfterItHadReloaded) {
  Missing world(3);
  // Told that it was removed, it would save nothing.
  world.machine(world.relay_at("paris")).out_of_reach.insert(world.relay_at("london"));
  world.reload_the_others();
  world.run_for(2s);
  world.save_without_the_others();
  world.machine(world.relay_at("paris")).out_of_reach.clear();
  world.run_for(2s);
  EXPECT_FALSE(world.denies_after_the_restart());
  EXPECT_TRUE(world.recovers_with_london());
}

TEST(MidChange, SoDoesOneOfALargeMeshWhoseOtherFellowsWereCutOff) {
  Plan plan = cities(0, 5);
  for (MockMesh::SitePlan& site : std::span(plan).subspan(2)) site.relays = 6;
  Operator world(plan);
  ASSERT_TRUE(world.all_catch_up());
  const std::vector<RelayId> all = world.running();
  const std::span others = std::span(all).subspan(2);
  for (const RelayId id : others) world.machine(id).cut_off = true;
  world.save(1);
  ASSERT_EQ(world.shards().saved().size(), 1);
  world.stop({"london", "amsterdam"});
  for (const RelayId id : others) world.machine(id).cut_off = false;
  plan.erase(plan.begin());
  ASSERT_EQ(world.roll_out(plan), 0);
  world.restart(world.relay_at("amsterdam"), {});
  world.run_for(5s);
  const Reply reply = world.ask(others[0], request::ReadResult{*world.shards().saved().begin()});
  EXPECT_FALSE(is<reply::NoSuchMatch>(reply));
}

class Losses : public Operator {
 public:
  explicit Losses(std::size_t count) : Operator(cities(0, 3)), matches_(count) {
    for (MatchId& match : matches_) match = create("london").match;
    stop({"london", "amsterdam", "paris"});
    for (const Relay& relay : mesh().relays) start(relay.id);
    run_for(control::kLostAfter + 5s);
  }

  template <class Answer>
  std::size_t count() {
    return std::ranges::count_if(
        matches_, [&](const MatchId& match) { return is<Answer>(ask(any(), request::LookUp{match})); });
  }

 private:
  std::vector<MatchId> matches_;
};

TEST(MidChange, ALostMatchIsStillCalledLostWhenAllItsHomesAreNew) {
  // Over a page of them.
  constexpr std::size_t kCount = 400;
  Losses world(kCount);
  ASSERT_EQ(world.count<reply::PresumedLost>(), kCount);
  ASSERT_EQ(world.roll_out(cities(0, kCities.size())), 0);
  ASSERT_TRUE(world.all_catch_up());
  EXPECT_EQ(world.count<reply::NoSuchMatch>(), 0);
  world.run_for(control::kLostAfter);
  EXPECT_EQ(world.count<reply::PresumedLost>(), kCount);
}

TEST(MidChange, ALostMatchIsStillCalledLostWhenEachDiskHasBeenReplacedInTurn) {
  Losses world(10);
  for (const RelayId id : world.running()) {
    world.restart(id, {});
    ASSERT_TRUE(world.all_catch_up());
  }
  world.run_for(control::kLostAfter);
  EXPECT_EQ(world.count<reply::PresumedLost>(), 10);
}

/// Starts the relays of three more sites before any other has their file. Returns how many of their matches
/// an old relay denies.
std::size_t denials_after_an_early_start(std::size_t old_sites, bool cut_off = false) {
  Operator world(cities(0, old_sites));
  const std::vector<RelayId> old = world.running();
  world.machine(old[0]).cut_off = cut_off;
  world.rewrite_mesh(cities(0, old_sites + 3));
  world.run_for(3s);
  const char* const city = kCities.at(old_sites);
  std::size_t denials = 0;
  for (int nth = 0; nth < 4; ++nth) {
    const Reply reply = world.ask(world.relay_at(city), world.lobby_in(city));
    if (const auto* const created = std::get_if<reply::Created>(&reply))
      denials += is<reply::NoSuchMatch>(world.ask(old[0], request::LookUp{created->match})) ? 1 : 0;
  }
  for (const RelayId id : old) world.reload(id);
  world.run_for(2s);
  EXPECT_TRUE(is<reply::Created>(world.ask(world.relay_at(city), world.lobby_in(city))));
  return denials;
}

TEST(MidChange, RelaysThatStartBeforeAnyOtherHasReloadedCreateNothingToBeDenied) {
  EXPECT_EQ(denials_after_an_early_start(2), 0);
  EXPECT_EQ(denials_after_an_early_start(5), 0);
}

TEST(MidChange, ALoneSiteDeniesNoMatchOfTheRelaysThatStartBeforeItHasReloaded) {
  EXPECT_EQ(denials_after_an_early_start(1), 0);
  EXPECT_EQ(denials_after_an_early_start(1, true), 0);
}

TEST(MidChange, NorDoAFewSitesThatAreCutOffFromManyNewRelays) {
  Operator world(cities(0, 2));
  const std::vector<RelayId> old = world.running();
  Plan plan = cities(0, 6);
  for (MockMesh::SitePlan& site : std::span(plan).subspan(2)) site.relays = 10;
  world.rewrite_mesh(plan);
  for (const RelayId id : world.running()) {
    if (std::ranges::count(old, id) != 0) continue;
    for (const RelayId ours : old) {
      world.machine(ours).out_of_reach.insert(id);
      world.machine(id).out_of_reach.insert(ours);
    }
  }
  world.run_for(3s);
  const Reply reply = world.ask(world.relay_at("paris"), world.lobby_in("paris"));
  const MatchId match = std::get<reply::Created>(reply).match;
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(old[0], request::LookUp{match})));
  EXPECT_TRUE(is<reply::NoSuchMatch>(world.ask(old[0], request::LookUp{numbered_match(1)})));
}

TEST(MidChange, NewRelaysThatCanFoundNothingLeaveTheOthersSure) {
  Operator world(cities(0, 3));
  world.rewrite_mesh(cities(0, 6));
  world.run_for(3s);
  EXPECT_TRUE(is<reply::NoSuchMatch>(world.ask(world.any(), request::LookUp{numbered_match(1)})));
}

TEST(MidChange, RelaysThatWereRemovedAndStillRunLeaveTheOthersSure) {
  Operator world({{"london", 4}});
  for (const std::size_t left : {3, 2}) {
    ASSERT_EQ(world.roll_out({{"london", left}}), 0);
    ASSERT_TRUE(world.all_catch_up());
  }
  world.run_for(5s);
  EXPECT_TRUE(is<reply::NoSuchMatch>(world.ask(world.any(), request::LookUp{numbered_match(1)})));
}

TEST(MidChange, ARelayThatLacksTheNewFileCallsNoRecordingIncomplete) {
  using Why = recording::Missing::Why;
  Operator world(cities(0, 3));
  const RelayId late = world.relay_at("london");
  const auto why_missing = [&] {
    return std::get<recording::Missing>(world.ask(late, recording::Locate{numbered_match(1)})).why;
  };
  world.rewrite_mesh(cities(0, 5));
  for (const char* site : {"amsterdam", "paris"}) world.reload(world.relay_at(site));
  world.run_for(2s);
  EXPECT_EQ(why_missing(), Why::kUnavailable);
  world.reload(late);
  world.run_for(2s);
  EXPECT_EQ(why_missing(), Why::kIncomplete);
}

TEST(MidChange, ABackupFromBeforeAChangeIsNotDeniedWhileItIsCopied) {
  Operator world(cities(0, 3));
  world.save(2000);
  const RelayId london = world.relay_at("london");
  MemoryStore backup = world.machine(london).disk;
  backup.lineage = {};
  Plan plan = cities(0, 3);
  plan[0].relays = 2;
  world.rewrite_mesh(plan);
  for (const RelayId id : world.running()) world.restart(id, id == london ? backup : MemoryStore());
  world.machine(london).disk_delay = 200ms;
  std::size_t denials = 0;
  for (std::uint64_t number = 0; number < 400; ++number) {
    world.ask(world.relay_at("paris"), request::ReadResult{numbered_match(number)},
              [&](const Reply& reply) { denials += is<reply::NoSuchMatch>(reply) ? 1 : 0; });
    world.run_for(20ms);
  }
  world.machine(london).disk_delay = 2ms;
  world.run_for(4s);
  EXPECT_EQ(denials, 0);
  EXPECT_TRUE(world.all_catch_up());
  EXPECT_TRUE(world.reads_all());
}

/// Three relays with 40 matches, led in London, gain three more. Only some of the three reload.
class Doubling : public Operator {
 public:
  explicit Doubling(std::initializer_list<const char*> prompt) : Operator(cities(0, 3)), matches(40) {
    for (MatchId& match : matches) match = create("london").match;
    Plan plan = cities(0, 3);
    for (SitePlan& site : plan) site.relays = 2;
    rewrite_mesh(plan);
    for (const char* site : prompt) reload(relay_at(site));
  }

  std::size_t fed_as_lost() {
    std::set<MatchId> lost;
    for (const RelayId id : running()) {
      const Reply reply = ask(id, request::Endings{});
      const auto* const page = std::get_if<reply::Endings>(&reply);
      for (const MatchEnding& ending : page != nullptr ? page->endings : std::vector<MatchEnding>{}) {
        if (ending.presumed_lost) lost.insert(ending.match);
      }
    }
    return lost.size();
  }

  void finish_reloading() {
    for (const RelayId id : running()) reload(id);
    run_for(20s);
  }

  std::vector<MatchId> matches;
};

TEST(MidChange, RunningMatchesOfARelayThatReloadsLateAreNotFedAsLost) {
  Doubling world({"amsterdam", "paris"});
  world.run_for(40s);
  world.finish_reloading();
  EXPECT_EQ(world.fed_as_lost(), 0);
  for (const RelayId id : world.running()) EXPECT_TRUE(is<reply::Endings>(world.ask(id, request::Endings{})));
}

TEST(MidChange, MatchesThatEndWhileRelaysDisagreeAreNotFedAsLost) {
  for (const char* prompt : {"london", "paris"}) {
    Doubling world({prompt});
    world.run_for(5s);
    for (const MatchId& match : world.matches) world.ask(world.relay_at("london"), request::End{match});
    world.run_for(40s);
    ASSERT_EQ(world.shards().saved().size(), 40) << prompt;
    EXPECT_EQ(world.fed_as_lost(), 0) << prompt;
    world.finish_reloading();
    EXPECT_EQ(world.fed_as_lost(), 0) << prompt;
    for (const RelayId id : world.running())
      EXPECT_TRUE(is<reply::Endings>(world.ask(id, request::Endings{})));
  }
}

TEST(MidChange, MatchesThatDieWithALateRelayAreFedAsLost) {
  Doubling world({"amsterdam", "paris"});
  world.run_for(20s);
  const std::vector<RelayId> all = world.running();
  for (const RelayId id : all) world.kill(id);
  for (const RelayId id : all) {
    if (id != world.relay_at("london")) world.start(id);
  }
  world.run_for(25s);
  EXPECT_EQ(world.fed_as_lost(), 40);
}

TEST(MidChange, ANewMeshTakesMatchesThoughOneSiteHasNeverRun) {
  MockMesh world(cities(0, 3));
  world.kill(world.relay_at("paris"));
  world.run_for(2s);
  EXPECT_TRUE(is<reply::Created>(world.ask(world.relay_at("london"), world.lobby_in("london"))));
}

}  // namespace
}  // namespace tw::test
