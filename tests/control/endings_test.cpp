// The feed of endings and the retention of results, on a mock mesh.
#include "control/endings/endings_feed.h"
#include "tests/control/operator.h"

namespace tw::test {
namespace {

/// A backend that follows the feed through whichever relay is up.
struct Follower {
  World& world;
  FeedCursor cursor{};
  std::map<MatchId, int> ended{};  ///< How often each came.
  std::set<MatchId> lost{};
  std::size_t total = 0;
  bool rewound = false;
  bool missed = false;

  /// Returns whether there is more.
  bool read(std::uint16_t limit = request::Endings::kLimitMax) {
    const Reply reply = world.ask(world.any(), request::Endings{.cursor = cursor, .limit = limit});
    const auto* const page = std::get_if<reply::Endings>(&reply);
    if (page == nullptr) return false;
    for (const MatchEnding& ending : page->endings) {
      if (ending.presumed_lost) lost.insert(ending.match);
      if (!ending.presumed_lost) ++ended[ending.match];
    }
    total += page->endings.size();
    cursor = page->next;
    rewound |= page->rewound;
    missed |= page->missed;
    return page->more;
  }

  void follow_for(Duration span) {
    for (const Instant end = world.now() + span; world.now() < end;) {
      if (!read()) world.run_for(250ms);
    }
  }

  [[nodiscard]] RelayId keeper() const { return cursor.marks.at(0).relay; }
};

std::vector<RelayId> keepers(const World& world) {
  const Homes homes(world.mesh());
  return {control::keepers_of(homes).begin(), control::keepers_of(homes).end()};
}

void finish_some(World& world, std::uint64_t first, std::uint64_t count) {
  for (std::uint64_t number = first; number < first + count; ++number)
    world.finish(world.any(), numbered_match(number));
}

void set_retention(World& world, Duration period) {
  world.rewrite_retention(static_cast<std::uint32_t>(period / 1s));
  for (const Relay& relay : std::vector(world.mesh().relays)) world.add_expired_through({relay.id});
  for (const Relay& relay : world.mesh().relays) world.reload(relay.id);
}

/// Lets time pass on every calendar, but on no other clock.
void age(World& world, Duration by) {
  for (const Relay& relay : world.mesh().relays) world.machine(relay.id).calendar_error += by;
}

TEST(Endings, ComeOnceEachAndPageByPageWhileNothingFails) {
  World world(europe(8));
  Follower follower{world};
  finish_some(world, 0, 900);
  world.run_for(2s);
  EXPECT_TRUE(follower.read(7));
  EXPECT_EQ(follower.total, 7U);
  follower.follow_for(1s);
  EXPECT_EQ(follower.ended.size(), 900U);
  EXPECT_EQ(follower.total, 900U);

  Follower latecomer{
      world, std::get<reply::Endings>(world.ask(world.any(), request::Endings{.from_now = true})).next};
  const MatchId match = world.play();
  latecomer.follow_for(1s);
  EXPECT_THAT(latecomer.ended, testing::ElementsAre(testing::Pair(match, 1)));
}

TEST(Endings, LosingTheKeeperOrItsDiskRepeatsOnlyTheLastMoments) {
  for (const bool comes_back_empty : {false, true}) {
    World world(europe(8));
    Follower follower{world};
    finish_some(world, 0, 500);
    follower.follow_for(2s);
    const RelayId keeper = follower.keeper();
    world.kill(keeper);
    if (comes_back_empty) world.restart(keeper, {});
    finish_some(world, 500, 100);
    follower.follow_for(4s);
    EXPECT_EQ(follower.ended.size(), 600U);
    EXPECT_EQ(follower.total, 600U);
    EXPECT_FALSE(follower.rewound);
  }
}

TEST(Endings, AreRebuiltFromTheHomesIfEveryKeeperLosesItsDisk) {
  World world(europe(8));
  Follower follower{world};
  finish_some(world, 0, 300);
  follower.follow_for(2s);
  for (const RelayId keeper : keepers(world)) world.kill(keeper);
  finish_some(world, 300, 300);
  world.run_for(2s);
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(world.any(), request::Endings{})));
  for (const RelayId keeper : keepers(world)) world.restart(keeper, {});
  follower.follow_for(5s);
  EXPECT_TRUE(follower.rewound);
  EXPECT_EQ(follower.ended.size(), 600U);
}

TEST(Endings, NoneIsMissedThroughRandomRestartsOldDisksLossAndAChangedMesh) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    World world(europe(6), seed);
    world.loss = 0.03;
    lab::Dice dice(seed);
    Follower follower{world};
    std::map<RelayId, MemoryStore> backups;
    for (std::uint64_t round = 0; round < 12; ++round) {
      if (round == 8) {
        world.rewrite_mesh(europe(8));
        for (const Relay& relay : world.mesh().relays) world.reload(relay.id);
      }
      const RelayId victim =
          dice.chance(0.6) ? keepers(world)[dice.below(3)] : world.mesh().relays[dice.below(6)].id;
      finish_some(world, round * 40, 40);
      world.run_for(dice.between({}, 400ms));
      follower.read(static_cast<std::uint16_t>(dice.below(60)));
      const MemoryStore disk = world.machine(victim).disk;
      world.restart(victim, dice.chance(0.3) ? disk : dice.chance(0.5) ? MemoryStore{} : backups[victim]);
      if (dice.chance(0.5)) backups[victim] = disk;
      follower.follow_for(dice.between({}, 3s));
    }
    follower.follow_for(15s);
    ASSERT_GT(world.shards().saved().size(), 300U);
    for (const MatchId& match : world.shards().saved()) ASSERT_TRUE(follower.ended.contains(match));
  }
}

TEST(Endings, AKeeperWhoseDiskIsFullLosesItsReaders) {
  World world;
  Follower follower{world};
  follower.follow_for(1s);
  world.machine(follower.keeper()).disk.set_full(true);
  const MatchId match = world.play();
  follower.follow_for(4s);
  EXPECT_TRUE(follower.ended.contains(match));
}

TEST(Endings, ReportALostMatchThatNobodyAskedAboutEvenIfEveryRelayRestarted) {
  World world;
  Follower follower{world};
  const MatchId saved = world.play();
  const MatchId lost = world.create("london").match;
  for (const Relay& relay : world.mesh().relays) world.kill(relay.id);
  for (const Relay& relay : world.mesh().relays) world.start(relay.id);
  world.run_for(3s);
  const MatchId live = world.create("london").match;
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(world.any(), request::LookUp{lost})));
  follower.follow_for(20s);
  EXPECT_THAT(follower.lost, testing::ElementsAre(lost));
  EXPECT_THAT(follower.ended, testing::ElementsAre(testing::Pair(saved, 1)));
  EXPECT_EQ(follower.total, 2U);
  EXPECT_TRUE(is<reply::PresumedLost>(world.ask(world.any(), request::LookUp{lost})));
  EXPECT_TRUE(is<reply::Live>(world.ask(world.any(), request::LookUp{live})));

  world.finish(world.any(), lost);
  follower.follow_for(1s);
  EXPECT_TRUE(follower.ended.contains(lost));
}

TEST(Endings, AHomeThatWasCutOffReportsNoLiveMatchAsLost) {
  World world(europe(8));
  Follower follower{world};
  const reply::Created created = world.create("london");
  for (const RelayId home : world.homes_of(created.match)) {
    if (std::ranges::count(created.seats, home, &reply::Seat::id) != 0) continue;
    world.machine(home).cut_off = true;
    world.run_for(40s);
    world.machine(home).cut_off = false;
    break;
  }
  follower.follow_for(10s);
  EXPECT_EQ(follower.total, 0U);
}

TEST(Retention, KeepsEverythingUntilItIsSetAndThenRepairBringsNothingBack) {
  World world;
  const MatchId old = world.play();
  const std::vector<RelayId> homes = world.homes_of(old);
  const MemoryStore backup = world.machine(homes[0]).disk;
  age(world, 24h * 1000);
  const MatchId young = world.play();
  world.run_for(2s);
  EXPECT_TRUE(is<reply::Saved>(world.ask(homes[0], request::ReadResult{old})));

  set_retention(world, 24h * 30);
  EXPECT_TRUE(is<reply::Expired>(world.ask(homes[0], request::ReadResult{old})));
  world.restart(homes[0], backup);
  world.restart(homes[1], {});
  for (int look = 0; look < 20; ++look) {
    EXPECT_TRUE(is<reply::Expired>(world.ask(homes[look % 2], request::LookUp{old})));
    world.run_for(200ms);
  }
  for (const RelayId home : homes) EXPECT_TRUE(world.machine(home).disk.copies().at(old).expired());
  set_retention(world, {});
  EXPECT_TRUE(is<reply::Expired>(world.ask(homes[1], request::ReadResult{old})));
  EXPECT_TRUE(is<reply::Saved>(world.ask(homes[1], request::ReadResult{young})));
}

TEST(Retention, WhatWasCalledExpiredStaysSoIfThePeriodIsRaisedAtOnce) {
  World world;
  const MatchId match = world.play();
  age(world, 1h);
  set_retention(world, 1min);
  ASSERT_TRUE(is<reply::Expired>(world.ask(world.any(), request::ReadResult{match})));
  set_retention(world, {});
  world.run_for(15s);
  EXPECT_TRUE(is<reply::Expired>(world.ask(world.any(), request::ReadResult{match})));
}

TEST(Retention, ARepairedCopyKeepsItsAge) {
  World world;
  set_retention(world, 24h * 30);
  const MatchId match = world.play();
  age(world, 24h * 29);
  for (const RelayId home : world.homes_of(match)) {
    world.restart(home, {});
    world.run_for(4s);
  }
  EXPECT_TRUE(is<reply::Saved>(world.ask(world.any(), request::ReadResult{match})));
  age(world, 24h);
  EXPECT_TRUE(is<reply::Expired>(world.ask(world.any(), request::ReadResult{match})));
}

TEST(Retention, OneWrongCalendarCostsNotEvenItsOwnCopy) {
  World world(europe(3));
  set_retention(world, 24h * 30);
  const MatchId match = world.play();
  const std::vector<RelayId> homes = world.homes_of(match);
  world.machine(homes[0]).calendar_error = 24h * 365;
  world.run_for(30s);
  EXPECT_TRUE(is<reply::Saved>(world.ask(homes[0], request::ReadResult{match})));
  world.kill(homes[1]);
  world.kill(homes[2]);
  world.run_for(5s);
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(homes[0], request::ReadResult{match})));
  EXPECT_FALSE(world.machine(homes[0]).disk.copies().at(match).expired());
}

TEST(Retention, TheEndingsOfExpiredResultsOutliveTheReplacementOfEveryRelay) {
  constexpr std::size_t kEndings = 8000;
  Operator world(cities(0, 3));
  ASSERT_TRUE(world.all_catch_up());
  // They are in the logs alone, as when their results have expired.
  store::LogEndings old;
  for (std::uint64_t number = 0; number < kEndings; ++number)
    old.endings.push_back({.match = numbered_match(number), .reference = std::string(250, 'r')});
  for (const RelayId id : world.running()) world.machine(id).disk.execute({{.task = old}});

  ASSERT_EQ(world.roll_out(cities(0, 6)), 0U);
  for (std::size_t site = 0; site < 3; ++site) {
    ASSERT_TRUE(world.all_catch_up());
    world.stop({kCities.at(site)});
    ASSERT_EQ(world.roll_out(cities(site + 1, 6)), 0U);
  }
  Follower follower{world};
  follower.follow_for(20s);
  EXPECT_EQ(follower.ended.size(), kEndings);
}

TEST(Retention, TheFeedOutlivesShortPeriodsAndSaysWhenAReaderCameTooLate) {
  World world;
  set_retention(world, 1min);
  Follower prompt{world};
  prompt.follow_for(1s);
  Follower tardy = prompt;
  finish_some(world, 0, 10);
  world.run_for(1s);
  age(world, 24h * 6);
  world.run_for(2s);
  prompt.follow_for(1s);
  age(world, 24h * 2);
  finish_some(world, 10, 5);
  world.run_for(3s);
  for (Follower* follower : {&prompt, &tardy}) follower->follow_for(1s);
  EXPECT_EQ(prompt.total, 15U);
  EXPECT_FALSE(prompt.missed);
  EXPECT_EQ(tardy.total, 5U);
  EXPECT_TRUE(tardy.missed);
}

TEST(Endings, APresumedLossNamesItsGameThoughEveryHomeLearnedOfItByRepair) {
  Plan plan = cities(0, 3);
  plan.front().joined = 1;
  Operator world(plan);
  world.limit_a_token();
  for (const Relay& relay : world.mesh().listed()) world.reload(relay.id);
  world.run_for(5s);
  const RelayId joined = world.mesh().joined().front().id;
  const std::map<MatchId, std::string> games{{numbered_match(1), "chess"}, {numbered_match(2), "go"}};
  for (const auto& [match, game] : games)
    world.report(joined, 1,
                 report::Leading{.whereabouts = {match, Epoch{1}, 0, {joined}}, .game_name = game});
  world.run_for(500ms);
  world.kill(joined);
  for (const Relay& relay : world.mesh().listed()) {
    world.restart(relay.id, {});
    world.run_for(2s);
  }
  world.run_for(40s);
  const auto page = std::get<reply::Endings>(world.ask(world.any(), request::Endings{}));
  std::map<MatchId, std::string> named;
  for (const MatchEnding& ending : page.endings) named[ending.match] = ending.game_name;
  EXPECT_EQ(named, games);
}

TEST(Retention, AReaderLearnsThatItMissedEndingsThoughItsKeeperWasAwayAsLong) {
  World world(europe(8));
  set_retention(world, 1min);
  Follower reader{world};
  finish_some(world, 0, 5);
  reader.follow_for(2s);
  const RelayId keeper = reader.keeper();
  world.kill(keeper);
  finish_some(world, 5, 30);
  world.run_for(5s);
  age(world, 24h * 8);
  world.run_for(10s);
  finish_some(world, 35, 5);
  world.run_for(10s);
  world.start(keeper);
  world.run_for(3s);
  reader.follow_for(10s);
  ASSERT_TRUE(reader.ended.contains(numbered_match(39)));
  EXPECT_TRUE(reader.missed || reader.ended.size() == 40) << reader.ended.size();
  reader.missed = false;
  reader.follow_for(5s);
  EXPECT_FALSE(reader.missed);
}

TEST(Retention, F15SoDoesOneWhoAsksANewKeeperBeforeItsFirstPull) {
  World world;
  set_retention(world, 1min);
  Follower reader{world};
  finish_some(world, 0, 5);
  reader.follow_for(2s);
  finish_some(world, 5, 5);
  world.run_for(5s);
  age(world, 24h * 8);
  world.run_for(10s);
  for (const Relay& relay : world.mesh().relays) world.machine(relay.id).disk_delay = 5s;
  for (const RelayId keeper : keepers(world)) {
    world.machine(keeper).disk_delay = 2ms;
    world.restart(keeper, {});
  }
  world.run_for(1s);
  reader.read();
  ASSERT_TRUE(reader.rewound);
  EXPECT_TRUE(reader.missed);
}

TEST(Retention, F854SoDoesOneWhoseKeepersLeftWhileTheHomesFeedsWereEmpty) {
  Plan plan = cities(0, 8);
  for (auto& site : plan) site.relays = 2;
  World world(plan);
  set_retention(world, 1min);
  Follower reader{world};
  finish_some(world, 0, 1);
  reader.follow_for(3s);
  ASSERT_EQ(reader.total, 1U);
  const std::vector<RelayId> away = keepers(world);
  std::vector<RelayId> fed = world.homes_of(numbered_match(0));
  fed.insert(fed.end(), away.begin(), away.end());
  const auto has_a_fed_home = [&](std::uint64_t number) {
    const std::vector<RelayId> homes = world.homes_of(numbered_match(number));
    return std::ranges::find_first_of(homes, fed) != homes.end();
  };
  std::uint64_t number = 1;
  while (has_a_fed_home(number)) ASSERT_LT(++number, 10'000U);
  const MatchId match = numbered_match(number);
  for (const RelayId keeper : away) world.kill(keeper);
  world.finish(world.homes_of(match)[0], match);
  world.run_for(5s);
  ASSERT_TRUE(world.shards().saved().contains(match));
  age(world, 24h * 8);
  world.run_for(20s);
  for (const RelayId keeper : away) world.start(keeper);
  world.run_for(3s);
  world.finish(world.homes_of(match)[0], numbered_match(number + 1));
  reader.follow_for(10s);
  ASSERT_TRUE(reader.ended.contains(numbered_match(number + 1)));
  EXPECT_TRUE(reader.missed || reader.ended.contains(match));
}

TEST(Retention, F1203AKeeperThatReturnsWithANewDiskAfterFourQuietDaysHidesNothing) {
  World world;
  set_retention(world, 1min);
  Follower reader{world};
  for (std::uint64_t round = 0; round < 2; ++round) {
    age(world, 24h * 8);
    world.run_for(20s);
    finish_some(world, 5 * round, 5);
    reader.follow_for(3s);
  }
  const RelayId replaced = keepers(world).at(reader.keeper() == keepers(world).at(0) ? 1 : 0);
  world.kill(replaced);
  age(world, 24h * 4);
  reader.follow_for(20s);
  ASSERT_FALSE(reader.missed);
  world.machine(replaced).disk = {};
  world.start(replaced);
  reader.follow_for(10s);
  finish_some(world, 10, 5);
  reader.follow_for(5s);
  EXPECT_EQ(reader.ended.size(), 15U);
  EXPECT_FALSE(reader.missed);
}

TEST(Retention, AReaderWhoKeepsUpMissesNothingAsEveryDiskIsReplaced) {
  World world;
  set_retention(world, 1min);
  Follower reader{world};
  for (std::uint64_t round = 0; round < 10; ++round) {
    finish_some(world, 5 * round, 5);
    reader.follow_for(5s);
    age(world, 48h);
    reader.follow_for(5s);
    world.restart(world.mesh().relays[round % 5].id, {});
    reader.follow_for(5s);
  }
  EXPECT_EQ(reader.ended.size(), 50U);
  EXPECT_FALSE(reader.missed);
}

TEST(Retention, AHomeThatWasAwayUntilItWasLiftedEmptiesWhatHadExpired) {
  World world;
  const MatchId match = world.play();
  const RelayId absent = world.homes_of(match).back();
  world.run_for(10s);
  world.kill(absent);
  age(world, 1h);
  std::vector<RelayId> others = world.homes_of(match);
  std::erase(others, absent);
  for (const std::uint32_t retention_s : {60, 0}) {
    world.rewrite_retention(retention_s);
    world.add_expired_through(others);
    for (const RelayId id : others) world.reload(id);
    world.run_for(10s);
  }
  world.start(absent);
  world.run_for(1min);
  ASSERT_TRUE(is<reply::Expired>(world.ask(absent, request::ReadResult{match})));
  ASSERT_TRUE(world.machine(others[0]).disk.copies().at(match).expired());
  const bool emptied = world.machine(absent).disk.copies().at(match).expired();
  EXPECT_TRUE(emptied);
}

TEST(Retention, F773WhatWaitedForASilentHomeWhenItWasLiftedIsEmptiedToo) {
  World world;
  set_retention(world, 20s);
  const MatchId match = world.play();
  const std::vector<RelayId> homes = world.homes_of(match);
  const std::vector others(homes.begin() + 1, homes.end());
  world.kill(homes[0]);
  world.run_for(30s);
  world.rewrite_retention(0);
  world.add_expired_through(others);
  for (const RelayId id : others) {
    world.reload(id);
    ASSERT_FALSE(world.machine(id).disk.copies().at(match).expired());
  }
  world.start(homes[0]);
  world.run_for(20s);
  for (const RelayId id : homes) EXPECT_TRUE(world.machine(id).disk.copies().at(match).expired());
}

TEST(Retention, F773WhatHadExpiredIsEmptiedAgainThoughEveryDiskIsRestored) {
  World world;
  const MatchId match = world.play();
  world.run_for(10s);
  std::map<RelayId, MemoryStore> backups;
  for (const Relay& relay : world.mesh().relays) backups.emplace(relay.id, world.machine(relay.id).disk);
  const auto keeps_contents = [&](RelayId id) {
    return !world.machine(id).disk.copies().at(match).expired();
  };
  age(world, 1h);
  for (const Duration period : {60s, 0s}) {
    set_retention(world, period);
    world.run_for(10s);
  }
  ASSERT_EQ(std::ranges::count_if(world.homes_of(match), keeps_contents), 0);
  for (const auto& [id, backup] : backups) world.restart(id, backup);
  world.run_for(1min);
  ASSERT_TRUE(is<reply::Expired>(world.ask(world.any(), request::ReadResult{match})));
  const auto kept = std::ranges::count_if(world.homes_of(match), keeps_contents);
  EXPECT_EQ(kept, 0);
}

}  // namespace
}  // namespace tw::test
