// Results and endings that have outlived the retention, on disks that disagree about it.
#include "tests/base/known_bug.h"
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

class Aging : public World {
 public:
  void set_retention(Duration period, RelayId but = kNoRelay) {
    rewrite_retention(static_cast<std::uint32_t>(period / 1s));
    for (const Relay& relay : mesh().relays) {
      if (relay.id != but) reload(relay.id);
    }
    run_for(5s);
  }

  /// Lets time pass on every calendar, but on no other clock.
  void age(Duration by) {
    for (const Relay& relay : mesh().relays) machine(relay.id).calendar_error += by;
    run_for(5s);
  }

  std::size_t relays_that_give(const MatchId& match) {
    return std::ranges::count_if(mesh().relays, [&](const Relay& relay) {
      return is<reply::Saved>(ask(relay.id, request::ReadResult{match}));
    });
  }

  reply::Endings read_feed(const FeedCursor& cursor) {
    return std::get<reply::Endings>(ask(any(), request::Endings{.cursor = cursor}));
  }
};

TEST(Expiry, ARestoredBackupBringsNoResultBack) {
  Aging world;
  const MatchId match = world.play();
  const RelayId home = world.homes_of(match)[0];
  const MemoryStore backup = world.machine(home).disk;
  world.age(1h);
  world.set_retention(1min);
  ASSERT_TRUE(is<reply::Expired>(world.ask(home, request::ReadResult{match})));
  world.set_retention({});
  world.restart(home, backup);
  world.run_for(30s);
  const std::size_t giving = world.relays_that_give(match);
  EXPECT_EQ(giving, 0U);
}

TEST(Expiry, ARestoredBackupBringsNoResultBackWhileOtherHomesAreDown) {
  Aging world;
  const MatchId match = world.play();
  const std::vector<RelayId> homes = world.homes_of(match);
  const MemoryStore backup = world.machine(homes[0]).disk;
  world.age(1h);
  world.set_retention(1min);
  world.set_retention({});
  world.restart(homes[0], backup);
  world.run_for(30s);
  ASSERT_TRUE(is<reply::Expired>(world.ask(homes[0], request::ReadResult{match})));
  // One home with a mark is left.
  for (std::size_t rank = 2; rank < homes.size(); ++rank) world.kill(homes[rank]);
  const Reply reply = world.ask(homes[0], request::ReadResult{match});
  EXPECT_FALSE(is<reply::Saved>(reply));
}

TEST(Expiry, BackupsOfAllHomesButOneBringNoResultBack) {
  Aging world;
  const MatchId match = world.play();
  const std::vector<RelayId> homes = world.homes_of(match);
  std::vector<MemoryStore> backups;
  backups.reserve(homes.size());
  for (const RelayId home : homes) backups.push_back(world.machine(home).disk);
  world.age(1h);
  world.set_retention(1min);
  ASSERT_TRUE(is<reply::Expired>(world.ask(homes[0], request::ReadResult{match})));
  world.set_retention({});
  for (std::size_t rank = 1; rank < homes.size(); ++rank) world.restart(homes[rank], backups[rank]);
  world.run_for(30s);
  const std::size_t giving = world.relays_that_give(match);
  KNOWN_BUG("F123") EXPECT_EQ(giving, 0U);
}

TEST(Expiry, AShorterRetentionHoldsOnceFourSitesOfFiveHaveIt) {
  Aging world;
  const MatchId match = world.play();
  world.age(1h);
  const std::vector<RelayId> homes = world.homes_of(match);
  world.set_retention(1min, homes[0]);
  world.run_for(30s);
  ASSERT_TRUE(world.machine(homes[1]).disk.copies().at(match).expired());
  const std::size_t giving = world.relays_that_give(match);
  EXPECT_EQ(giving, 0U);
}

TEST(Expiry, NoResultGoesBeforeItsTime) {
  constexpr Duration kRetention = 10s;
  Duration shortest_life = kRetention;
  Aging world;
  world.set_retention(kRetention);
  // Calendars are read in whole seconds, so the results are saved at several points of one.
  for (int quarter = 0; quarter < 4; ++quarter) {
    const MatchId match = world.create("london").match;
    world.run_for(1s - world.now().time_since_epoch() % 1s + quarter * 250ms);
    const Instant ended = world.now();
    world.ask(world.any(), request::End{match});
    while (!is<reply::Expired>(world.ask(world.any(), request::ReadResult{match}))) {
      ASSERT_LT(world.now() - ended, 2 * kRetention);
      world.run_for(50ms);
    }
    shortest_life = std::min(shortest_life, world.now() - ended);
  }
  EXPECT_EQ(to_ms(shortest_life), to_ms(kRetention));
}

TEST(Expiry, AReaderLearnsThatItMissedEndingsThoughEveryDiskWasReplacedSince) {
  Aging world;
  world.set_retention(1min);
  world.play();
  world.run_for(2s);
  const FeedCursor cursor = world.read_feed({}).next;
  world.play();
  world.age(24h * 8);
  ASSERT_TRUE(world.read_feed(cursor).missed);
  for (const Relay& relay : world.mesh().relays) {
    world.restart(relay.id, {});
    world.run_for(10s);
  }
  const reply::Endings page = world.read_feed(cursor);
  ASSERT_THAT(page.endings, testing::IsEmpty());
  EXPECT_TRUE(page.missed);
}

TEST(Expiry, ALostMatchIsFedThoughOneOfItsHomesHasADeadDisk) {
  Aging world;
  const reply::Created created = world.create("london");
  const auto is_seat = [&](RelayId relay) {
    return std::ranges::count(created.seats, relay, &reply::Seat::id) > 0;
  };
  world.run_for(2s);
  const std::vector<RelayId> homes = world.homes_of(created.match);
  world.machine(*std::ranges::find_if_not(homes, is_seat)).disk.set_unreadable(true);
  for (const reply::Seat& seat : created.seats) world.kill(seat.id);
  world.run_for(1s);
  for (const reply::Seat& seat : created.seats) world.start(seat.id);
  world.run_for(60s);
  ASSERT_FALSE(world.shards().matches().contains(created.match));
  const reply::Endings page = world.read_feed({});
  EXPECT_THAT(page.endings, testing::Contains(testing::Field(&MatchEnding::match, created.match)));
}

}  // namespace
}  // namespace tw::test
