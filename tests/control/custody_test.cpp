// No order of edits, reloads and restarts leaves a saved result behind, and the documented one finishes.
#include "tests/base/known_bug.h"
#include "tests/control/operator.h"

namespace tw::test {
namespace {

using testing::HasSubstr;

TEST(Guard, NewRelaysKeepOldOnesThatTheyHaveNeverMet) {
  Operator world(cities(0, 3));
  world.save(20);
  world.stop({"london", "amsterdam", "paris"});
  ASSERT_EQ(world.roll_out(cities(0, 6)), 0);
  world.run_for(3s);
  EXPECT_EQ(world.roll_out(cities(3, 6)), 3);
  EXPECT_EQ(world.roll_out(cities(1, 6)), 3);
}

TEST(Guard, NewRelaysLearnWhereResultsWereBeforeTheyCame) {
  Operator world(cities(0, 3));
  world.save(20);
  world.stop({"london", "amsterdam"});
  ASSERT_EQ(world.roll_out(cities(0, 6)), 0);
  world.run_for(3s);
  world.stop({"paris"});
  EXPECT_EQ(world.roll_out(cities(1, 6)), 0);
  world.run_for(3s);
  EXPECT_EQ(world.roll_out(cities(2, 6)), 3);
}

TEST(Guard, AHomeThatMissedResultsKeepsThoseThatHaveThem) {
  Operator world(cities(0, 3));
  const RelayId paris = world.relay_at("paris");
  world.machine(paris).cut_off = true;
  world.save(20);
  world.rewrite_mesh(cities(2, 5));
  EXPECT_THAT(world.offer_mesh(paris).value().why, HasSubstr("(london-0, amsterdam-0)"));
  EXPECT_EQ(world.offer_mesh(paris, true), std::nullopt);
}

TEST(Guard, AnEmptiedDiskIsNoCopyUntilItIsRefilled) {
  Operator world(cities(0, 2));
  world.save(200);
  const RelayId amsterdam = world.relay_at("amsterdam");
  world.restart(amsterdam, {});
  world.machine(amsterdam).disk.set_full(true);
  world.run_for(3s);
  world.rewrite_mesh(cities(1, 2));
  EXPECT_TRUE(world.offer_mesh(amsterdam));
  EXPECT_TRUE(world.objection_of(amsterdam));
  world.machine(amsterdam).disk.set_full(false);
  world.run_for(5s);
  EXPECT_FALSE(world.offer_mesh(amsterdam));
  EXPECT_TRUE(world.reads_all());
}

TEST(Guard, EntryRelaysAreNoHomes) {
  Plan plan = cities(0, 3);
  for (MockMesh::SitePlan& site : plan) site.entries = 1;
  plan.push_back({"milan", 0, 1, 1});
  Operator world(plan);
  const RelayId entry = world.relay_at("milan");
  world.rewrite_mesh({plan.back(), {"madrid"}, {"warsaw"}});
  EXPECT_TRUE(world.objection_of(entry));
  EXPECT_EQ(world.roll_out(cities(0, 3)), 0);
}

TEST(Guard, RemembersAnUnfinishedChangeAcrossRestarts) {
  Operator world(cities(0, 6));
  world.save(20);
  world.stop({"london", "amsterdam"});
  world.rewrite_mesh(cities(1, 6));
  for (const RelayId id : world.running()) {
    ASSERT_EQ(world.objection_of(id), std::nullopt);
    world.restart(id, MemoryStore(world.machine(id).disk));
  }
  world.run_for(3s);
  EXPECT_THAT(world.status(world.any()).awaited, testing::ElementsAre("amsterdam-0"));
  world.rewrite_mesh(cities(2, 6));
  for (const RelayId id : world.running())
    EXPECT_THAT(world.objection_of(id).value(), HasSubstr("(london-0, amsterdam-0)"));
}

TEST(Guard, LetsEveryRelayBeReplacedHoweverTheReloadsAreSpread) {
  for (const Duration gap : {Duration{}, Duration{500ms}, Duration{20s}}) {
    for (const std::size_t sites : {1, 3, 6}) {
      Operator world(cities(0, sites));
      world.save(50);
      ASSERT_EQ(world.roll_out(cities(0, 2 * sites), gap), 0);
      for (std::size_t gone = 0; gone < sites; ++gone) {
        ASSERT_TRUE(world.all_catch_up());
        world.stop({kCities.at(gone)});
        ASSERT_EQ(world.roll_out(cities(gone + 1, 2 * sites), gap), 0);
      }
      EXPECT_TRUE(world.all_catch_up());
      EXPECT_TRUE(world.reads_all());
    }
  }
}

TEST(Guard, LetsARelayThatIsDeadForGoodBeReplaced) {
  Operator world(cities(0, 3));
  world.save(50);
  world.stop({"london"});
  ASSERT_EQ(world.roll_out(cities(0, 4)), 0);
  world.run_for(3s);
  ASSERT_EQ(world.roll_out(cities(1, 4)), 0);
  EXPECT_TRUE(world.all_catch_up());
  EXPECT_TRUE(world.reads_all());
}

/// Adds and removes relays without waiting for anything, while relays are down, cut off or slow. Each reads
/// the file when it happens to. An edit that any relay refuses is taken back, as the refusal says.
class RashOperator : public Operator {
 public:
  RashOperator(const Plan& plan, std::uint64_t seed) : Operator(plan, seed), plan_(plan), dice_(seed) {}

  void step() {
    const RelayId id = mesh().relays[dice_.below(mesh().relays.size())].id;
    Machine& its = machine(id);
    its.cut_off = dice_.chance(0.1);
    its.disk_delay = dice_.chance(0.15) ? 400ms : 2ms;
    if (its.plane && running().size() > 1 && dice_.chance(0.15)) kill(id);
    if (dice_.chance(0.6)) hand_file_to(id);
    if (dice_.chance(0.12)) edit();
    const std::vector<RelayId> up = running();
    if (up.empty()) return;
    finish(up[dice_.below(up.size())], numbered_match(dice_.next()));
    for (const MatchId& match : shards().saved()) {
      if (!dice_.chance(0.05)) continue;
      ask(up[dice_.below(up.size())], request::ReadResult{match}, [](const Reply& reply) {
        EXPECT_TRUE(is<reply::Saved>(reply) || is<reply::Unavailable>(reply)) << reply.index();
      });
    }
    run_for(dice_.between(10ms, 600ms));
  }

  void heal() {
    for (const Relay& relay : std::vector(mesh().relays)) hand_file_to(relay.id);
    conclude_edit();
    for (const Relay& relay : mesh().relays) {
      machine(relay.id).cut_off = false;
      machine(relay.id).disk_delay = 2ms;
      if (!machine(relay.id).plane) start(relay.id);
    }
  }

  std::size_t removals = 0;

 private:
  void hand_file_to(RelayId id) {
    if (machine(id).plane) {
      refused_ |= offer_mesh(id).has_value();
    } else if (objection_of(id)) {
      refused_ = true;
    } else {
      start(id);
    }
  }

  /// Every relay has tried the file before the next is written. The disks of those that it dropped are gone.
  void conclude_edit() {
    for (const Relay& relay : std::vector(mesh().relays)) {
      refused_ |=
          machine(relay.id).plane ? offer_mesh(relay.id).has_value() : objection_of(relay.id).has_value();
    }
    if (std::exchange(refused_, false)) {
      plan_ = before_;
      rewrite_mesh(plan_);
      for (const RelayId id : running()) reload(id);
    } else if (plan_.size() < before_.size()) {
      ++removals;
    }
    before_ = plan_;
  }

  void edit() {
    conclude_edit();
    if (added_ < kCities.size() && (plan_.size() < 3 || dice_.chance(0.4))) {
      plan_.push_back({kCities.at(added_++), 1 + dice_.below(2)});
    } else if (plan_.size() > 2) {
      const auto site = plan_.begin() + static_cast<std::ptrdiff_t>(dice_.below(2));
      for (std::size_t nth = 0; nth < site->relays; ++nth) kill(relay_at(site->city, nth));
      plan_.erase(site);
    }
    rewrite_mesh(plan_);
  }

  Plan plan_;
  Plan before_ = plan_;
  lab::Dice dice_;
  std::size_t added_ = plan_.size();
  bool refused_ = false;
};

TEST(Guard, NoSavedResultIsDeniedOrLostUnderRandomEdits) {
  std::size_t removals = 0;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    RashOperator world(cities(0, 2 + seed % 6), seed);
    world.loss = 0.02;
    for (int step = 0; step < 150; ++step) world.step();
    world.heal();
    EXPECT_TRUE(world.all_catch_up());
    EXPECT_GT(world.shards().saved().size(), 10);
    EXPECT_TRUE(world.reads_all());
    removals += world.removals;
  }
  EXPECT_GT(removals, 12);
}

TEST(Guard, RelaysThatAllStartWithEmptyFoldersDenyNoResultOfTheOldOnes) {
  Operator world(cities(0, 3));
  const MatchId match = world.play();
  std::map<RelayId, MemoryStore> old_folders;
  for (const RelayId id : world.running()) old_folders[id] = world.machine(id).disk;
  for (const RelayId id : world.running()) world.restart(id, {});
  world.run_for(5s);
  const bool denied = is<reply::NoSuchMatch>(world.ask(world.any(), request::ReadResult{match}));
  KNOWN_BUG("F1") EXPECT_FALSE(denied) << "Or F61, if the old folders are still there";

  for (const auto& [id, folder] : old_folders) world.restart(id, folder);
  EXPECT_TRUE(world.all_catch_up());
  for (const RelayId id : world.running())
    EXPECT_TRUE(is<reply::Saved>(world.ask(id, request::ReadResult{match})));
}

}  // namespace
}  // namespace tw::test
