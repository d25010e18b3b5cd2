// A mesh whose file says that it is founded takes no empty folders for its first.
#include "tests/control/operator.h"

namespace tw::test {
namespace {

class Founded : public testing::Test {
 protected:
  void SetUp() override {
    match = world.play();
    set_founded(true);
    ASSERT_TRUE(world.all_catch_up());
  }

  void set_founded(bool founded) {
    world.rewrite_founded(founded);
    for (const RelayId id : world.running()) world.reload(id);
  }

  void empty_all() {
    for (const RelayId id : world.running()) {
      old_disks.emplace(id, world.machine(id).disk);
      world.restart(id, {});
    }
    world.run_for(5s);
  }

  bool any_denies(const MatchId& id) {
    return std::ranges::any_of(world.running(), [&](RelayId relay) {
      return is<reply::NoSuchMatch>(world.ask(relay, request::ReadResult{id}));
    });
  }

  Operator world{cities(0, 3)};
  MatchId match;
  std::map<RelayId, MemoryStore> old_disks;
};

TEST_F(Founded, F1RelaysThatAllStartWithEmptyFoldersDenyNoResultOfTheOldOnes) {
  empty_all();
  EXPECT_FALSE(any_denies(match));
  EXPECT_FALSE(is<reply::Created>(world.ask(world.any(), world.lobby_in("london"))));

  for (const RelayId id : world.running()) world.restart(id, MemoryStore(world.machine(id).disk));
  world.run_for(5s);
  EXPECT_FALSE(any_denies(match)) << "After a restart";
  ASSERT_EQ(world.roll_out(cities(0, 4)), 0);
  world.run_for(10s);
  EXPECT_FALSE(any_denies(match)) << "With a relay that has just been added";
}

TEST(AJoinedRelay, F1491FoundsNoMatchWhileEveryFolderOfItsMeshIsNew) {
  Plan plan = cities(0, 3);
  plan[0].joined = 1;
  Operator world(plan);
  const RelayId joined = world.relay_at("london", 1);
  world.rewrite_founded(true);
  for (const Relay& relay : world.mesh().listed()) world.restart(relay.id, {});
  world.run_for(5s);
  for (const RelayId via : world.running()) {
    const Reply reply = world.ask(via, world.lobby_in("london"));
    ASSERT_TRUE(is<reply::Unavailable>(reply));
    EXPECT_THAT(std::get<reply::Unavailable>(reply).why, testing::HasSubstr("`founded`"));
  }
  world.rewrite_founded(false);
  for (const Relay& relay : world.mesh().listed()) world.reload(relay.id);
  world.run_for(5s);
  EXPECT_TRUE(is<reply::Created>(world.ask(joined, world.lobby_in("london"))));
}

TEST_F(Founded, F1OneOldFolderTellsThemAllThePast) {
  empty_all();
  const RelayId restored = world.relay_at("paris");
  world.restart(restored, old_disks.at(restored));
  ASSERT_TRUE(world.all_catch_up());
  EXPECT_TRUE(world.reads_all());
  EXPECT_TRUE(any_denies(numbered_match(7)));
}

TEST_F(Founded, F1BeginsAnewOnceTheLineIsTakenOut) {
  empty_all();
  for (const bool founded : {false, true}) {
    set_founded(founded);
    ASSERT_TRUE(world.all_catch_up());
    EXPECT_TRUE(any_denies(match));
    EXPECT_TRUE(is<reply::Created>(world.ask(world.any(), world.lobby_in("london"))));
  }
}

TEST_F(Founded, ReplacesEveryDiskAndEveryRelayInTurn) {
  for (const RelayId id : world.running()) {
    world.restart(id, {});
    ASSERT_TRUE(world.all_catch_up());
  }
  for (std::size_t gone = 0; gone < 3; ++gone) {
    world.stop({kCities.at(gone)});
    ASSERT_EQ(world.roll_out(cities(gone + 1, gone + 4)), 0);
    ASSERT_TRUE(world.all_catch_up());
  }
  EXPECT_TRUE(world.reads_all());
}

TEST_F(Founded, GoesOnIfEveryLayoutIsDeleted) {
  for (const RelayId id : world.running()) {
    MemoryStore disk = world.machine(id).disk;
    disk.lineage = {.refilling = false};
    world.restart(id, disk);
  }
  EXPECT_TRUE(world.all_catch_up());
  EXPECT_TRUE(world.reads_all());
}

}  // namespace
}  // namespace tw::test
