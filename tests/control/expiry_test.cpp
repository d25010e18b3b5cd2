// Results and endings that have outlived the retention, on disks that disagree about it.
#include "tests/base/known_bug.h"
#include "tests/control/operator.h"

namespace tw::test {
namespace {

class Aging : public Operator {
 public:
  using Operator::Operator;

  void set_retention(Duration period, RelayId but = kNoRelay) {
    rewrite_retention(static_cast<std::uint32_t>(period / 1s));
    std::vector<RelayId> relays = running();
    std::erase(relays, but);
    add_expired_through(relays);
    for (const RelayId id : relays) reload(id);
    run_for(5s);
  }

  void set_line(std::int64_t expired_through_s) {
    auto edited = std::make_shared<Mesh>(mesh());
    edited->expired_through_s = expired_through_s;
    for (const RelayId id : running())
      EXPECT_FALSE(machine(id).plane->reload(edited, machine(id).games, now()));
  }

  MatchId play_as_in_0_5() {
    shards().dates_results = false;
    return play();
  }

  /// Lets time pass on every calendar, but on no other clock.
  void age(Duration by) {
    for (const Relay& relay : mesh().relays) machine(relay.id).calendar_error += by;
    run_for(5s);
  }

  std::size_t relays_that_give(const MatchId& match) {
    return std::ranges::count_if(
        running(), [&](RelayId id) { return is<reply::Saved>(ask(id, request::ReadResult{match})); });
  }

  /// Either is a fault only of expiry. To deny the match would be another.
  bool gives_or_calls_expired(const MatchId& match) {
    return std::ranges::all_of(running(), [&](RelayId id) {
      const Reply reply = ask(id, request::ReadResult{match});
      return is<reply::Saved>(reply) || is<reply::Expired>(reply);
    });
  }

  /// Of the results alone, as the documented backup is.
  MemoryStore back_up(RelayId id) {
    MemoryStore backup = machine(id).disk;
    backup.lineage = {};
    return backup;
  }

  /// Its copy becomes one from before the date was fixed, and nothing tells the relay so.
  void turn_back(RelayId id, const MatchId& match, const Bytes& result, std::int64_t date_s) {
    machine(id).disk.execute(
        {{0, store::Drop{slot_of(match), digest_of(match)}}, {0, store::Put{{match, result, true, date_s}}}});
    ASSERT_TRUE(store::is_open(machine(id).disk.copies().at(match)));
  }

  void replace_every_disk() {
    for (const RelayId id : running()) {
      restart(id, {});
      run_for(10s);
    }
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
  EXPECT_EQ(giving, 0U);
  EXPECT_TRUE(world.gives_or_calls_expired(match));
}

/// Of 40 that expired in a mesh of three sites, of which two were restored before it grew through these
/// sizes.
std::ptrdiff_t expired_after_growing(std::initializer_list<std::size_t> sizes) {
  Aging world(cities(0, 3));
  world.save(40);
  const MemoryStore backup = world.back_up(world.relay_at("london"));
  world.run_for(1min);
  world.set_retention(1min);
  world.set_retention({});
  for (const char* site : {"london", "paris"}) world.restart(world.relay_at(site), backup);
  EXPECT_TRUE(world.all_catch_up());
  for (const std::size_t sites : sizes) {
    EXPECT_EQ(world.roll_out(cities(0, sites)), 0);
    EXPECT_TRUE(world.all_catch_up());
  }
  return std::ranges::count_if(world.shards().saved(), [&](const MatchId& match) {
    EXPECT_TRUE(world.gives_or_calls_expired(match));
    return is<reply::Expired>(world.ask(world.any(), request::ReadResult{match}));
  });
}

TEST(Expiry, NewHomesThatCopyABackupBringNoResultBack) {
  const std::ptrdiff_t after_steps = expired_after_growing({5, 8, 12});
  EXPECT_EQ(after_steps, 40);
  const std::ptrdiff_t after_one_edit = expired_after_growing({12});
  EXPECT_EQ(after_one_edit, 40);
}

TEST(Expiry, ARelayThatHadARetentionInAMeshOfItsOwnCostsTheOneThatItJoinsNothing) {
  Aging world(cities(0, 3));
  const MatchId match = world.play();
  world.run_for(2min);
  ASSERT_EQ(world.roll_out(cities(0, 4)), 0);
  const RelayId newcomer = world.relay_at("frankfurt");
  Roster alone{.copies = 1};
  alone.add("frankfurt", {newcomer, "frankfurt-0"});
  const std::int64_t due_s = world.now().time_since_epoch() / 1s - 60;
  MemoryStore disk;
  disk.lineage = {.current = alone, .past = Lineage::Past::kKnown, .refilling = false, .expiry = {due_s}};
  world.restart(newcomer, disk);
  ASSERT_TRUE(world.all_catch_up());
  EXPECT_EQ(world.relays_that_give(match), 4U);
}

TEST(Expiry, NorDoTwoSuchRelaysThatJoinByReloadsSomeSecondsApart) {
  Aging world(cities(0, 3));
  const MatchId match = world.play();
  world.rewrite_mesh(cities(3, 5));
  world.rewrite_retention(60);
  for (const RelayId newcomer : world.running()) world.reload(newcomer);
  world.run_for(2min);
  world.rewrite_mesh(cities(0, 5));
  world.rewrite_retention(0);
  for (const RelayId id : world.running()) {
    // Only the newcomers refuse, until their `layout` is deleted.
    EXPECT_EQ(world.offer_mesh(id).has_value(), id >= world.relay_at("frankfurt"));
    EXPECT_TRUE(is<reply::Saved>(world.ask(world.relay_at("london"), request::ReadResult{match})));
    EXPECT_FALSE(world.offer_mesh(id, true));
    world.run_for(1s);
    EXPECT_FALSE(is<reply::Expired>(world.ask(id, request::ReadResult{match})));
    world.run_for(1s);
  }
  ASSERT_TRUE(world.all_catch_up());
  EXPECT_EQ(world.relays_that_give(match), 5U);
}

TEST(Expiry, NorDoesADiskFromAMeshWithTheSameIds) {
  Aging world(cities(0, 3));
  const MatchId match = world.play();
  world.run_for(2min);
  Aging other(cities(0, 3));
  other.set_retention(1min);
  other.run_for(world.now() - other.now());
  const RelayId london = world.relay_at("london");
  world.restart(london, other.machine(london).disk);
  ASSERT_TRUE(world.all_catch_up());
  EXPECT_EQ(world.relays_that_give(match), 3U);
}

TEST(Expiry, ABackupBringsNoResultBackInAMeshOfTwoHomes) {
  Aging world(cities(0, 2));
  const MatchId match = world.play();
  const RelayId london = world.relay_at("london");
  const MemoryStore backup = world.back_up(london);
  world.age(1h);
  world.set_retention(1min);
  world.set_retention({});
  world.restart(london, backup);
  const std::size_t giving = world.relays_that_give(match);
  EXPECT_EQ(giving, 0U);
  const Reply reply = world.ask(london, request::ReadResult{match});
  EXPECT_TRUE(is<reply::Expired>(reply));
  EXPECT_TRUE(world.gives_or_calls_expired(match));
}

TEST(Expiry, ABackupBringsNoResultBackBeforeItsRelayHasReachedAnother) {
  Aging world(cities(0, 3));
  const MatchId match = world.play();
  const RelayId london = world.relay_at("london");
  const MemoryStore backup = world.back_up(london);
  world.age(1h);
  world.set_retention(1min);
  world.set_retention({});
  world.stop({"amsterdam", "paris"});
  world.restart(london, backup);
  world.run_for(5s);
  const std::size_t giving = world.relays_that_give(match);
  EXPECT_EQ(giving, 0U);
}

TEST(Expiry, WhatWentJustBeforeAStopStaysGoneUnderALongerRetention) {
  for (Duration lead = 0s; lead < 12s; lead += 2s) {
    for (const std::size_t homes_up : {2, 5}) {
      SCOPED_TRACE(testing::Message() << lead / 1s << " s, " << homes_up << " homes");
      Aging world;
      world.set_retention(30s);
      world.run_for(lead);
      const MatchId match = world.play();
      const std::vector<RelayId> homes = world.homes_of(match);
      const MemoryStore backup = world.back_up(homes[0]);
      ASSERT_TRUE(
          world.run_until([&] { return world.machine(homes[0]).disk.copies().at(match).expired(); }, 40s));
      for (const RelayId home : homes) world.kill(home);
      world.rewrite_retention(0);
      world.add_expired_through({homes[0]});
      world.start(homes[0]);
      for (std::size_t rank = 1; rank < homes_up; ++rank) world.restart(homes[rank], backup);
      world.run_for(3s);
      const std::size_t giving = world.relays_that_give(match);
      EXPECT_EQ(giving, 0U);
      EXPECT_TRUE(homes_up < homes.size() || world.gives_or_calls_expired(match));
    }
  }
}

TEST(Expiry, WhatWasDueStaysGoneThoughNoHomeHadEmptiedIt) {
  for (const bool proven : {false, true}) {
    SCOPED_TRACE(proven);
    Aging world(cities(0, kCities.size()));
    const MatchId match = world.play();
    const std::vector<RelayId> homes = world.homes_of(match);
    for (const RelayId home : homes) world.kill(home);
    world.age(1h);
    world.set_retention(1min);
    world.set_retention({});
    if (!proven) world.drop_expiry_check();
    for (const RelayId home : homes) world.start(home);
    ASSERT_TRUE(world.all_catch_up());
    const Reply reply = world.ask(world.any(), request::ReadResult{match});
    EXPECT_TRUE(is<reply::Expired>(reply));
    EXPECT_TRUE(world.gives_or_calls_expired(match));
    EXPECT_EQ(world.machine(homes[0]).disk.copies().at(match).expired(), proven);
  }
}

TEST(Expiry, AFewSitesThatAreCutOffWithAShortRetentionCostTheOthersNothing) {
  Aging world(cities(0, 8));
  const MatchId match = world.play();
  world.age(1h);
  std::vector<RelayId> apart = world.running();
  std::erase_if(apart, [&](RelayId id) { return std::ranges::count(world.homes_of(match), id) != 0; });
  apart.back() = world.homes_of(match)[0];
  const std::vector<RelayId> all = world.running();
  for (const RelayId id : apart) {
    for (const RelayId other : all) {
      if (std::ranges::count(apart, other) == 0) world.machine(other).out_of_reach.insert(id);
    }
  }
  world.run_for(5s);
  world.rewrite_retention(60);
  for (const RelayId id : apart) world.reload(id);
  world.run_for(5s);
  // A minority of sites empties nothing by itself, but did under 0.4.0.
  MemoryStore disk = world.machine(apart.back()).disk;
  disk.lineage.expiry = {disk.copies().at(match).stored_at_s + 1h / 1s - 60};
  disk.execute({{.task = store::Expire{match}}});
  world.restart(apart.back(), disk);
  world.run_for(5s);
  ASSERT_TRUE(world.machine(apart.back()).disk.copies().at(match).expired());
  // That relay alone asks for a line. This mesh never had the retention, so in the end its `layout` goes.
  world.rewrite_retention(0);
  for (const RelayId id : all) EXPECT_EQ(world.offer_mesh(id).has_value(), id == apart.back());
  for (const RelayId id : all) world.machine(id).out_of_reach.clear();
  world.run_for(30s);
  EXPECT_EQ(world.relays_that_give(match), all.size());
  EXPECT_FALSE(world.offer_mesh(apart.back(), true));
}

TEST(Expiry, ARelayThatSleptThroughALengtheningCostsTheOthersNothing) {
  Aging world;
  world.set_retention(30s);
  const MatchId match = world.play();
  const RelayId sleeper = world.homes_of(match)[0];
  world.machine(sleeper).paused_until = world.now() + 1min;
  world.set_retention({}, sleeper);
  world.run_for(90s);
  EXPECT_EQ(world.relays_that_give(match), 5U);
}

TEST(Expiry, CalendarsThatWereAheadCostNoResultThatIsSavedOnceTheyAreRight) {
  Aging world;
  world.set_retention(1min);
  world.age(1h);
  // It comes back when its date has long been plausible.
  const RelayId absent = world.relay_at("milan");
  world.kill(absent);
  world.age(-1h);
  world.set_retention({});
  const MatchId match = world.play();
  world.age(2h);
  world.start(absent);
  EXPECT_FALSE(is<reply::Expired>(world.ask(absent, request::ReadResult{match})));
  world.run_for(30s);
  EXPECT_EQ(world.relays_that_give(match), 5U);
}

TEST(Expiry, ALongerRetentionIsRefusedWithoutItsLineButNothingMoreExpires) {
  Aging world;
  const MatchId old = world.play();
  world.age(1h);
  world.set_retention(30s);
  const MatchId young = world.play();
  world.rewrite_retention(0);
  for (const RelayId id : world.running())
    EXPECT_THAT(world.offer_mesh(id).value_or(Refusal{}).why, testing::HasSubstr("expired_through = "));
  world.add_expired_through(world.running());
  world.run_for(2min);
  for (const RelayId id : world.running()) EXPECT_FALSE(world.offer_mesh(id));
  EXPECT_EQ(world.relays_that_give(old), 0U);
  EXPECT_EQ(world.relays_that_give(young), 5U);
  // Nor may the line go again.
  auto without = std::make_shared<Mesh>(world.mesh());
  without->expired_through_s = 0;
  EXPECT_TRUE(world.machine(world.any()).plane->reload(without, {}, world.now()));
}

TEST(Expiry, F703ARefusedFileShortensNoRetention) {
  Aging world;
  world.age(1h);
  world.set_retention(30s);
  world.set_retention({});
  const MatchId match = world.play();
  auto middling = std::make_shared<Mesh>(world.mesh());
  middling->retention_s = 600;
  middling->expired_through_s = 0;
  for (const RelayId id : world.running())
    ASSERT_TRUE(world.machine(id).plane->reload(middling, world.machine(id).games, world.now()));
  world.age(1h);
  world.run_for(30s);
  EXPECT_EQ(world.relays_that_give(match), 5U);
}

TEST(Expiry, F704OnlyTheOperatorsNextReloadStartsItAgain) {
  Aging world;
  world.age(1h);
  world.set_retention(30s);
  const MatchId match = world.play();
  const auto in_force = std::make_shared<Mesh>(world.mesh());
  world.rewrite_retention(0);
  for (const RelayId id : world.running()) {
    ASSERT_TRUE(world.offer_mesh(id));
    world.machine(id).plane->use_addresses(in_force, world.machine(id).games, world.now());
  }
  world.run_for(2min);
  EXPECT_EQ(world.relays_that_give(match), 5U);
  world.set_retention(30s);
  EXPECT_EQ(world.relays_that_give(match), 0U);
}

TEST(Expiry, F705AFileThatAlsoLeavesHomesOutIsRefusedForThatFirst) {
  Aging world;
  world.age(1h);
  world.set_retention(30s);
  auto mistaken = std::make_shared<Mesh>(world.mesh());
  mistaken->retention_s = 0;
  mistaken->relays.resize(2);
  const Refusal refusal =
      world.machine(mistaken->relays[0].id).plane->reload(mistaken, {}, world.now()).value();
  EXPECT_TRUE(refusal.for_results && !refusal.for_expiry);
  EXPECT_THAT(refusal.why, testing::HasSubstr("expired_through = "));
}

TEST(Expiry, F850AMinoritysRetentionEmptiesNothingWhileOtherSitesAreAway) {
  for (const std::size_t sites : {4, 5}) {
    Aging world(europe(sites));
    const MatchId match = world.play();
    world.age(1h);
    const std::vector<RelayId> all = world.running();
    for (std::size_t away = 3; away < sites; ++away) world.kill(all[away]);
    world.rewrite_retention(60);
    for (const RelayId id : {all[0], all[1]}) world.reload(id);
    world.run_for(30s);
    for (const RelayId id : all) EXPECT_FALSE(world.machine(id).disk.copies().at(match).expired()) << sites;
    EXPECT_EQ(world.relays_that_give(match), 3U) << sites;
  }
}

TEST(Dates, F853AFastCalendarThatWasOutvotedStaysSoWhileASiteIsAway) {
  World world(europe(3));
  control::Calendar calendar;
  const std::vector<Relay>& relays = world.mesh().relays;
  constexpr std::int64_t kTodayMs = 1'800'000'000'000;
  const Instant now = world.now();
  calendar.set_own(kTodayMs, now);
  calendar.hear(relays[1].id, {kTodayMs + 3'000'000}, now);
  calendar.hear(relays[2].id, {kTodayMs}, now);
  calendar.review(*world.machine(relays[0].id).plane->view(), now);
  world.kill(relays[2].id);
  world.run_for(10s);
  calendar.review(*world.machine(relays[0].id).plane->view(), now + 10s);
  EXPECT_EQ(calendar.wall_clock(now + 10s).date_at(now), (MatchDate{kTodayMs / 1000, true}));
}

TEST(Dates, F1207AreNotEarlyByThePauseInWhichTheCalendarsReadingWaited) {
  World world(europe(3));
  const RelayId paused = world.mesh().relays[0].id;
  world.run_for(10s);
  const auto error_s = [&] {
    return world.shards().date_at(paused).date_s - world.now().time_since_epoch() / 1s;
  };
  const std::int64_t usual_s = error_s();
  for (const Relay& relay : world.mesh().relays) world.machine(relay.id).outcome_wait = 3s;
  for (int look = 0; look < 50; ++look) {
    world.run_for(200ms);
    ASSERT_LE(std::abs(error_s() - usual_s), 1) << look;
  }
}

TEST(Dates, F853AndForARelayThatStartsMeanwhile) {
  World world(europe(3));
  const std::vector<Relay>& relays = world.mesh().relays;
  constexpr std::int64_t kTodayMs = 1'800'000'000'000;
  const Instant now = world.now();
  control::Calendar fast;
  fast.set_own(kTodayMs + 3'000'000, now);
  const control::Calendar::Reading after_its_restart = fast.own(now + 10s);
  for (const RelayId right : {relays[0].id, relays[2].id}) fast.hear(right, {kTodayMs}, now);
  fast.review(*world.machine(relays[1].id).plane->view(), now);
  world.kill(relays[2].id);
  world.run_for(10s);
  fast.review(*world.machine(relays[1].id).plane->view(), now + 10s);
  const auto date_on_hearing = [&](const control::Calendar::Reading& reading) {
    control::Calendar started;
    started.set_own(kTodayMs + 10'000, now + 10s);
    started.hear(relays[1].id, decode<control::Calendar::Reading>(encode(reading)).value(), now + 10s);
    started.review(*world.machine(relays[0].id).plane->view(), now + 10s);
    return started.wall_clock(now + 10s).date_at(now);
  };
  EXPECT_EQ(date_on_hearing(fast.own(now + 10s)), (MatchDate{kTodayMs / 1000, true}));
  EXPECT_TRUE(date_on_hearing(after_its_restart).disputed);
}

TEST(Dates, F853AreRightOrInDisputeIfEveryRelayStartedWhileASiteWasOut) {
  for (const Duration error : std::initializer_list<Duration>{-30h, -50min, 0s, 20s, 50min, 30h}) {
    SCOPED_TRACE(error / 1s);
    Aging world(cities(0, 3));
    const std::vector<RelayId> all = world.running();
    const auto date_at = [&](RelayId id) { return world.shards().date_at(id); };
    world.age(48h);  // The mock's calendars begin in 1970.
    const std::int64_t lead_s = date_at(all[0]).date_s - world.now().time_since_epoch() / 1s;
    const auto expect_dates = [&](bool disputed, std::size_t relays) {
      world.run_for(10s);
      for (const RelayId id : std::span(all).first(relays)) {
        const MatchDate date = date_at(id);
        EXPECT_EQ(decode<MatchDate>(encode(date)), date);
        EXPECT_EQ(date.disputed, disputed);
        const std::int64_t off_s = date.date_s - lead_s - world.now().time_since_epoch() / 1s;
        EXPECT_TRUE(date.disputed || std::abs(off_s) <= 21) << off_s;
      }
    };
    for (const RelayId id : all) world.kill(id);
    world.machine(all[1]).calendar_error += error;
    for (const RelayId id : {all[0], all[1]}) world.start(id);
    const bool far_apart = std::chrono::abs(error) > 1min;
    expect_dates(far_apart, 2);
    const MatchId match = world.play();
    EXPECT_EQ(world.relays_that_give(match), 2U);
    world.kill(all[1]);
    expect_dates(far_apart, 1);
    for (const RelayId id : {all[1], all[2]}) world.start(id);
    expect_dates(false, 3);
  }
}

TEST(Expiry, F331TheGameOfALostOrExpiredMatchIsKnownThoughEveryDiskWasReplaced) {
  Aging world;
  world.limit_a_token();
  world.set_retention(1min);
  const GameTag game = game_tag_of("chess");
  const MatchId expired = numbered_match(1);
  const MatchId lost = numbered_match(2);
  const RelayId authority = world.running().back();
  world.report(authority, 1, report::Finished{{.match = expired, .game_name = "chess"}});
  world.report(authority, 1,
               report::Leading{.whereabouts = {lost, Epoch{1}, 0, {authority}}, .game_name = "chess"});
  world.run_for(500ms);
  world.kill(authority);
  EXPECT_EQ(std::get<reply::Unavailable>(world.ask(world.any(), request::LookUp{lost})).game, game);
  world.start(authority);
  world.run_for(70s);
  world.replace_every_disk();
  world.run_for(20s);
  EXPECT_EQ(std::get<reply::Expired>(world.ask(world.any(), request::LookUp{expired})).game, game);
  EXPECT_EQ(std::get<reply::PresumedLost>(world.ask(world.any(), request::LookUp{lost})).game, game);
}

TEST(Expiry, NoResultReturnsThoughEveryDiskIsRestoredFromBeforeItHadADate) {
  Aging world;
  const MatchId match = world.play_as_in_0_5();
  MemoryStore backup;
  backup.execute({{0, store::Put{{match, world.machine(world.any()).disk.copies().at(match).result, true}}}});
  world.run_for(5s);
  world.age(24h);
  world.set_retention(1h);
  ASSERT_TRUE(is<reply::Expired>(world.ask(world.any(), request::ReadResult{match})));
  for (const RelayId id : world.running()) world.restart(id, backup);
  world.run_for(10s);
  const std::size_t giving = world.relays_that_give(match);
  KNOWN_BUG("F360") EXPECT_EQ(giving, 0U);

  // What comes back is the true result, and only for one more retention.
  for (const RelayId id : world.running()) {
    EXPECT_EQ(control::pack_result(std::get<reply::Saved>(world.ask(id, request::ReadResult{match})).result),
              backup.copies().at(match).result);
  }
  world.age(2h);
  world.run_for(10s);
  for (const RelayId id : world.running())
    EXPECT_TRUE(is<reply::Expired>(world.ask(id, request::ReadResult{match})));
}

TEST(Expiry, TheLineEmptiesNothingAndInOneFileHidesNothing) {
  Aging world;
  const MatchId match = world.play();
  world.age(1h);
  auto mistaken = std::make_shared<Mesh>(world.mesh());
  mistaken->expired_through_s = (world.now().time_since_epoch() + 30min) / 1s;
  const auto take = [&](RelayId id) {
    EXPECT_FALSE(world.machine(id).plane->reload(mistaken, world.machine(id).games, world.now()));
    world.run_for(5s);
  };
  take(world.any());
  EXPECT_EQ(world.relays_that_give(match), 5U);
  std::ranges::for_each(world.running(), take);
  EXPECT_EQ(world.relays_that_give(match), 0U);
  world.set_retention({});
  EXPECT_EQ(world.relays_that_give(match), 5U);
}

TEST(Expiry, ACopyDatedASecondAfterTheLineBringsNoResultBack) {
  for (const bool dated : {true, false}) {
    Aging world;
    world.shards().dates_results = dated;
    const MatchId match = world.play();
    world.age(1h);
    MemoryStore& late = world.machine(world.homes_of(match)[0]).disk;
    const std::int64_t line_s = late.copies().at(match).stored_at_s + 1;
    late.execute({{0, store::Redate{match, line_s + 1}}});
    world.set_line(line_s);
    world.run_for(5s);
    EXPECT_EQ(world.relays_that_give(match), 0U);
    EXPECT_TRUE(world.gives_or_calls_expired(match));
    // Or a new home could fetch the late date.
    EXPECT_LE(late.copies().at(match).stored_at_s, line_s);
  }
}

TEST(Expiry, NorDoesALaterCopyWhileTheHomesThatEmptiedItAreDown) {
  Aging world;
  const MatchId match = world.play();
  const std::vector<RelayId> homes = world.homes_of(match);
  world.age(1h);
  for (const RelayId home : std::span(homes).first(3)) {
    MemoryStore& disk = world.machine(home).disk;
    disk.execute({{0, store::Redate{match, disk.copies().at(match).stored_at_s + 50}}});
  }
  world.set_retention(1h);
  ASSERT_TRUE(is<reply::Expired>(world.ask(homes[0], request::ReadResult{match})));
  for (const RelayId home : std::span(homes).last(2)) world.kill(home);
  EXPECT_EQ(world.relays_that_give(match), 0U);
}

TEST(Expiry, ACopyThatIsStoredLongAfterTheEndHasTheDateOfTheEnd) {
  Aging world;
  const MatchId match = world.play();
  const MatchResult result =
      std::get<reply::Saved>(world.ask(world.any(), request::ReadResult{match})).result;
  EXPECT_TRUE(result.ended.agreed);
  EXPECT_LE(std::abs(result.ended.date_s - world.now().time_since_epoch() / 1s), 2);
  world.age(12h);
  for (const RelayId id : world.running()) world.restart(id, {});
  world.run_for(2s);
  world.report(world.any(), 1, report::Finished{result});
  world.run_for(2s);
  for (const RelayId id : world.running())
    EXPECT_EQ(world.machine(id).disk.copies().at(match).stored_at_s, result.ended.date_s);
}

TEST(Expiry, OneHomeAloneGivesAYoungResultThatHasADate) {
  for (const bool agreed : {true, false}) {
    Aging world;
    world.age(24h);
    world.set_retention(16h);
    const MatchId match = numbered_match(1);
    const std::vector<RelayId> homes = world.homes_of(match);
    const MatchDate ended{world.shards().date_at(homes[0]).date_s, agreed};
    world.report(homes[0], 1, report::Finished{lab::MockShards::result_of(match, ended)});
    world.run_for(2s);
    for (const RelayId home : std::span(homes).subspan(1)) world.kill(home);
    EXPECT_EQ(world.relays_that_give(match), 1U);
  }
}

/// A mesh with a retention of 16 hours, of which only a match's first two homes are up.
class Outage : public Aging {
 public:
  Outage() {
    age(24h);
    set_retention(16h);
    for (const RelayId home : others) kill(home);
    run_for(5s);
  }

  void end_match() {
    run_for(3s);
    const MatchDate ended = shards().date_at(homes[0]);
    ASSERT_FALSE(ended.agreed);
    report(homes[0], 1, report::Finished{lab::MockShards::result_of(match, ended)});
    ASSERT_TRUE(is_saved_within(match, 2s));
    run_for(1s);
  }

  const MatchId match = numbered_match(1);
  const std::vector<RelayId> homes = homes_of(match);
  const std::span<const RelayId> survivors = std::span(homes).first(2);
  const std::span<const RelayId> others = std::span(homes).subspan(2);
};

TEST(Expiry, AResultOfAnOutageIsGivenInItThoughItsRelaysRestartInTurn) {
  Outage world;
  const auto restart_in_turn = [&] {
    for (const RelayId home : world.survivors) {
      world.restart(home, world.machine(home).disk);
      world.run_for(3s);
    }
  };
  restart_in_turn();
  world.end_match();
  EXPECT_EQ(world.relays_that_give(world.match), 2U);
  restart_in_turn();
  EXPECT_EQ(world.relays_that_give(world.match), 2U);
}

/// They cannot tell how long they were off.
TEST(Expiry, AResultOfAnOutageWaitsForMostSitesIfItsRelaysRestartTogether) {
  Outage world;
  const auto is_unavailable_at = [&](RelayId id) {
    return is<reply::Unavailable>(world.ask(id, request::ReadResult{world.match}));
  };
  for (const RelayId home : world.survivors) world.restart(home, world.machine(home).disk);
  world.end_match();
  EXPECT_TRUE(std::ranges::all_of(world.survivors, is_unavailable_at));
  for (const RelayId home : world.survivors) world.restart(home, world.machine(home).disk);
  world.run_for(3s);
  EXPECT_TRUE(std::ranges::all_of(world.survivors, is_unavailable_at));
  world.start(world.others[0]);
  world.run_for(3s);
  EXPECT_EQ(world.relays_that_give(world.match), 3U);
}

TEST(Expiry, F487ItStaysGoneThoughTheCalendarThatDatedItWasAhead) {
  // A copy is dated late if a read completes its save, or a seat offers it again.
  for (const bool dated_late : {false, true}) {
    Outage world;
    for (const RelayId home : world.survivors) world.machine(home).calendar_error += 12h;
    world.end_match();
    MemoryStore snapshot = world.machine(world.homes[1]).disk;
    for (const RelayId home : world.survivors) world.machine(home).calendar_error -= 12h;
    for (const RelayId home : world.others) world.start(home);
    world.run_for(10s);
    world.age(18h);
    ASSERT_TRUE(is<reply::Expired>(world.ask(world.homes[1], request::ReadResult{world.match})));
    if (dated_late)
      snapshot.execute({{0, store::Redate{world.match, world.shards().date_at(world.homes[1]).date_s}}});
    for (const RelayId home : world.homes) world.kill(home);
    world.restart(world.homes[1], snapshot);
    world.run_for(5s);
    EXPECT_TRUE(is<reply::Unavailable>(world.ask(world.homes[1], request::ReadResult{world.match})))
        << dated_late;
  }
}

/// Or its results would need all their homes.
TEST(Expiry, AJoinedRelayHasTheAgreedDateThoughAListedOneIsDown) {
  Plan plan = cities(0, kCities.size());
  Aging world(plan);
  world.stop({"paris"});
  plan.back().joined = 1;
  world.rewrite_mesh(plan);
  world.run_for(5s);
  EXPECT_TRUE(world.shards().date_at(world.mesh().joined().front().id).agreed);
}

TEST(Expiry, AHomeThatIsCutOffBringsNoResultBackThoughItsCalendarIsBehind) {
  Aging world;
  world.age(24h);
  world.set_retention(10s);
  const MatchId match = world.play();
  const RelayId behind = world.homes_of(match)[0];
  world.machine(behind).calendar_error -= 12h;
  world.machine(behind).cut_off = true;
  world.run_for(80s);
  ASSERT_TRUE(is<reply::Expired>(world.ask(world.any(), request::ReadResult{match})));
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(behind, request::ReadResult{match})));
}

TEST(Expiry, F692AHomeThatWasOffBringsNoResultBackThoughItsCalendarIsSetBack) {
  Aging world(cities(0, 3));
  world.age(24h);
  world.set_retention(16h);
  const MatchId match = world.play();
  const std::vector<RelayId> homes = world.homes_of(match);
  world.kill(homes[0]);
  world.age(18h);
  ASSERT_TRUE(is<reply::Expired>(world.ask(homes[1], request::ReadResult{match})));
  for (const RelayId home : std::span(homes).subspan(1)) world.kill(home);
  world.machine(homes[0]).calendar_error -= 18h;
  world.start(homes[0]);
  world.run_for(5s);
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(homes[0], request::ReadResult{match})));
}

TEST(Expiry, F692NorDoTwoSuchHomesWithAResultOfAnOutage) {
  Outage world;
  world.end_match();
  const std::array disks{world.machine(world.homes[0]).disk, world.machine(world.homes[1]).disk};
  for (const RelayId home : world.others) world.start(home);
  world.run_for(10s);
  world.age(18h);
  ASSERT_TRUE(is<reply::Expired>(world.ask(world.homes[0], request::ReadResult{world.match})));
  for (const RelayId home : world.homes) world.kill(home);
  for (std::size_t nth = 0; nth < disks.size(); ++nth) {
    world.machine(world.homes[nth]).calendar_error -= 18h;
    world.restart(world.homes[nth], disks[nth]);
  }
  world.run_for(5s);
  for (const RelayId home : world.survivors)
    EXPECT_TRUE(is<reply::Unavailable>(world.ask(home, request::ReadResult{world.match})));
}

TEST(Expiry, AReadJustAfterEveryRelayHasRestartedWaitsForTheDate) {
  for (const std::size_t sites : {1, 3}) {
    Aging world(cities(0, sites));
    world.age(24h);
    world.set_retention(16h);
    const MatchId match = world.play();
    for (const RelayId id : world.running()) world.restart(id, world.machine(id).disk);
    const Instant asked_at = world.now();
    EXPECT_TRUE(is<reply::Saved>(world.ask(world.any(), request::ReadResult{match}))) << sites;
    EXPECT_LT(to_ms(world.now() - asked_at), 1000) << sites;
  }
}

/// A result with no date of its own, whose first two homes dated it later than the other three.
class DatedApart : public Aging {
 public:
  /// If `fixed`, the late ones are from old disks. If not, all five have just been upgraded.
  explicit DatedApart(Duration later, bool fixed = false) {
    age(24h);
    const Bytes result = machine(homes[0]).disk.copies().at(match).result;
    for (const RelayId home : std::span(homes).last(fixed ? 0 : 3))
      turn_back(home, match, result, early_s - 1);
    for (const RelayId home : std::span(homes).first(2)) {
      turn_back(home, match, result, early_s + later / 1s);
      machine(home).cut_off = true;
    }
  }

  /// Reads it with the late homes cut off, with all in reach, and with the early ones cut off.
  bool is_ever_given() {
    bool given = false;
    for (const auto down : {std::span(homes).first(2), std::span(homes).first(0), std::span(homes).last(3)}) {
      for (const RelayId home : down) machine(home).cut_off = true;
      run_for(3s);
      given = given || relays_that_give(match) > 0;
      for (const RelayId home : down) machine(home).cut_off = false;
    }
    return given;
  }

  const MatchId match = play_as_in_0_5();
  const std::vector<RelayId> homes = homes_of(match);
  const std::int64_t early_s = machine(homes.back()).disk.copies().at(match).stored_at_s + 1;
};

TEST(Expiry, ComesWithMostHomesCopies) {
  for (const Duration later : {50s, 90s, 3600s}) {
    DatedApart world(later);
    world.set_retention(24h);
    EXPECT_FALSE(world.is_ever_given()) << later / 1s;
    EXPECT_EQ(world.relays_that_give(world.match), 0U);
    world.run_for(5s);
    EXPECT_TRUE(is<reply::Expired>(world.ask(world.any(), request::ReadResult{world.match})));
  }
}

TEST(Expiry, NoCopyThatIsDatedAfterTheLineBringsAResultBack) {
  for (const Duration later : {1s, 3600s}) {
    DatedApart world(later);
    world.set_line(world.early_s);
    EXPECT_FALSE(world.is_ever_given()) << later / 1s;
  }
}

TEST(Expiry, NorDoesOneThatHasYetToBeDated) {
  Aging world;
  const MatchId match = world.play();
  const std::vector<RelayId> homes = world.homes_of(match);
  world.age(1h);
  store::Copy copy = world.machine(homes[0]).disk.copies().at(match);
  auto mesh = std::make_shared<Mesh>(world.mesh());
  mesh->expired_through_s = std::exchange(copy.stored_at_s, store::kUndated) + 2;
  for (const RelayId id : world.running())
    EXPECT_FALSE(world.machine(id).plane->reload(mesh, world.machine(id).games, world.now()));
  world.run_for(5s);
  ASSERT_TRUE(is<reply::Expired>(world.ask(homes[1], request::ReadResult{match})));
  MemoryStore undated;
  undated.execute({{.task = store::Put{copy}}});
  undated.lineage = world.machine(homes[0]).disk.lineage;
  world.restart(homes[0], undated);
  for (int look = 0; look < 40; ++look, world.run_for(25ms))
    ASSERT_FALSE(is<reply::Saved>(world.ask(homes[1], request::ReadResult{match}))) << look;
}

TEST(Expiry, WaitsForADeadHomeForASixteenthOfTheRetention) {
  Aging world;
  const MatchId match = world.play();
  world.kill(world.homes_of(match)[0]);
  world.set_retention(16h);
  world.age(17h - 1min);
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(world.any(), request::ReadResult{match})));
  world.age(1min);
  EXPECT_TRUE(is<reply::Expired>(world.ask(world.any(), request::ReadResult{match})));
  EXPECT_TRUE(world.machine(world.any()).disk.copies().at(match).expired());
}

TEST(Expiry, NoCopyThatIsDatedLaterThanThatWaitBringsAResultBack) {
  DatedApart world(12h, true);
  world.set_retention(16h);
  ASSERT_TRUE(is<reply::Expired>(world.ask(world.homes.back(), request::ReadResult{world.match})));
  // The late homes never meet the early ones.
  for (const RelayId home : world.homes) world.machine(home).cut_off = !world.machine(home).cut_off;
  world.run_for(3s);
  EXPECT_EQ(world.relays_that_give(world.match), 0U);
}

TEST(Expiry, NorDoesOneFromWhichALostDiskIsRefilled) {
  DatedApart world(12h, true);
  world.set_retention(16h);
  ASSERT_TRUE(is<reply::Expired>(world.ask(world.homes.back(), request::ReadResult{world.match})));
  world.kill(world.homes[3]);
  world.kill(world.homes[4]);
  world.restart(world.homes[2], {});
  for (const RelayId home : world.homes) world.machine(home).cut_off = false;
  world.run_for(5s);
  const std::size_t giving = world.relays_that_give(world.match);
  EXPECT_EQ(giving, 0U);
}

TEST(Expiry, ABackupOfAnUndatedCopyBringsNoResultBackWhileTheOtherHomeIsAway) {
  Aging world({{"london", 2}, {"paris", 2}});
  const MatchId match = world.play_as_in_0_5();
  const std::vector<RelayId> homes = world.homes_of(match);
  store::Copy copy = world.machine(homes[0]).disk.copies().at(match);
  copy.stored_at_s = store::kUndated;
  copy.date_fixed = false;
  MemoryStore backup;
  backup.execute({{.task = store::Put{copy}}});
  world.age(1h);
  world.set_retention(1min);
  ASSERT_TRUE(is<reply::Expired>(world.ask(homes[0], request::ReadResult{match})));
  world.kill(homes[1]);
  world.restart(homes[0], backup);
  ASSERT_EQ(world.roll_out({{"london", 2}, {"paris", 2}, {"dublin"}}), 0);
  world.run_for(5s);
  const std::size_t giving = world.relays_that_give(match);
  EXPECT_EQ(giving, 0U);
}

TEST(Expiry, WaitsForEveryHomeUntilTheDateIsFixed) {
  DatedApart world(12h);
  world.set_retention(16h);
  EXPECT_TRUE(is<reply::Unavailable>(world.ask(world.homes.back(), request::ReadResult{world.match})));
  for (const RelayId home : world.homes) {
    EXPECT_FALSE(world.machine(home).disk.copies().at(world.match).expired());
    world.machine(home).cut_off = false;
  }
  world.run_for(5s);
  EXPECT_TRUE(is<reply::Expired>(world.ask(world.homes[0], request::ReadResult{world.match})));
}

TEST(Expiry, TheStatusSaysWhenTheDatesAreFixed) {
  DatedApart world(12h);
  world.run_for(10s);
  EXPECT_FALSE(world.status(world.homes.back()).dates_fixed);
  for (const RelayId home : world.homes) world.machine(home).cut_off = false;
  world.run_for(10s);
  for (const RelayId home : world.homes) EXPECT_TRUE(world.status(home).dates_fixed);
}

TEST(Expiry, OneHomeAloneGivesAYoungResultOnceItsDateIsFixed) {
  Aging world;
  world.age(24h);
  const MatchId match = world.play_as_in_0_5();
  world.set_retention(16h);
  const std::vector<RelayId> homes = world.homes_of(match);
  for (const RelayId home : std::span(homes).subspan(1)) world.kill(home);
  EXPECT_EQ(world.relays_that_give(match), 1U);
}

TEST(Expiry, OneMarkHoldsAgainstEveryOtherHomeThoughItsRelayIsDown) {
  for (const bool dated : {true, false}) {
    Aging world;
    const MatchId match = world.play_as_in_0_5();
    const std::vector<RelayId> homes = world.homes_of(match);
    world.age(24h);
    const store::Copy copy = world.machine(homes[0]).disk.copies().at(match);
    world.set_retention(16h);
    world.kill(homes[0]);
    for (const RelayId home : std::span(homes).subspan(1))
      world.turn_back(home, match, copy.result, dated ? copy.stored_at_s + 12h / 1s : store::kUndated);
    world.run_for(5s);
    EXPECT_TRUE(is<reply::Unavailable>(world.ask(homes[1], request::ReadResult{match})));
    world.start(homes[0]);
    world.run_for(5s);
    EXPECT_TRUE(is<reply::Expired>(world.ask(homes[1], request::ReadResult{match})));
  }
}

TEST(Expiry, AFormerHomeHandsItsMarksOnBeforeItDropsThem) {
  Aging world(Plan{{"london"}, {"paris"}});
  world.shards().dates_results = false;
  world.save(20);
  const RelayId london = world.relay_at("london");
  const RelayId paris = world.relay_at("paris");
  const MemoryStore before = world.machine(london).disk;
  world.age(24h);
  world.set_retention(16h);
  world.kill(paris);
  for (const auto& [match, copy] : before.copies())
    world.turn_back(london, match, copy.result, store::kUndated);
  ASSERT_EQ(world.roll_out({{"london"}, {"paris", 2}}), 0);
  world.run_for(5s);
  world.start(paris);
  ASSERT_TRUE(world.all_catch_up());
  world.run_for(20s);
  ASSERT_LT(world.machine(paris).disk.copies().size(), before.copies().size());
  for (const MatchId& match : world.shards().saved())
    EXPECT_TRUE(is<reply::Expired>(world.ask(london, request::ReadResult{match})));
}

constexpr RelayId kFirst{1};
constexpr RelayId kSecond{2};
constexpr RelayId kThird{3};

/// Sites that have just been upgraded. Their results are young, but were emptied on the marked disks.
class Marked : public Aging {
 public:
  static constexpr std::ptrdiff_t kResults = 20;

  explicit Marked(const std::set<RelayId>& marked, std::size_t sites = 3) : Aging(cities(0, sites)) {
    shards().dates_results = false;
    save(kResults);
    run_for(5s);
    for (const RelayId id : running()) {
      MemoryStore disk;
      disk.lineage = machine(id).disk.lineage;
      disk.lineage.old_marks = marked.contains(id);  // As a start finds.
      disk.witness = store::witness_from(site_of(id));
      for (const auto& [match, copy] : machine(id).disk.copies()) {
        disk.execute({{0, store::Put{{match, copy.result, true, copy.stored_at_s}}}});
        if (marked.contains(id)) disk.execute({{0, store::Expire{match, false}}});
      }
      restart(id, disk);
    }
  }

  template <class Answer>
  std::ptrdiff_t answered() {
    return std::ranges::count_if(shards().saved(), [&](const MatchId& match) {
      return is<Answer>(ask(any(), request::ReadResult{match}));
    });
  }

  /// Returns whether it would exit with 0.
  bool drain(RelayId id, Duration limit) {
    ask(id, request::Drain{});
    EXPECT_TRUE(run_until([&] { return machine(id).plane->drained(); }, limit));
    const bool owes_nothing = status(id).drain_debt.empty();
    kill(id);
    return owes_nothing;
  }

  /// Over all disks.
  std::ptrdiff_t copies_that_are(store::Dating dating) {
    std::ptrdiff_t count = 0;
    for (const RelayId id : running()) {
      for (const auto& [match, copy] : machine(id).disk.copies()) count += dating_of(copy) == dating ? 1 : 0;
    }
    return count;
  }
};

TEST(OldMarks, AWrongOneCostsNoResultWhenADiskIsRefilledOrTheMeshGrows) {
  for (const RelayId wrong : {kFirst, kSecond, kThird}) {
    for (const std::size_t sites : {3, 4, 12}) {
      SCOPED_TRACE(testing::Message() << "relay " << static_cast<int>(wrong) << ", " << sites << " sites");
      Marked world({wrong});
      if (sites == 3) world.restart(wrong == kFirst ? kSecond : kFirst, {});
      ASSERT_EQ(world.roll_out(cities(0, sites)), 0);
      for (int look = 0; look < 5; ++look, world.run_for(200ms))
        EXPECT_EQ(world.answered<reply::Expired>(), 0);
      ASSERT_TRUE(world.all_catch_up());
      world.run_for(10s);
      EXPECT_EQ(world.answered<reply::Saved>(), Marked::kResults);
      EXPECT_EQ(world.copies_that_are(store::Dating::kEmptied), 0);
    }
  }
}

TEST(OldMarks, ANewHomeThatFirstMeetsAWrongOneGetsTheResultLater) {
  Marked world({kFirst});
  for (const RelayId id : {kSecond, kThird}) world.kill(id);
  ASSERT_EQ(world.roll_out(cities(0, 5)), 0);
  world.run_for(10s);
  ASSERT_EQ(std::ssize(world.machine(RelayId{5}).disk.copies()), Marked::kResults);
  EXPECT_TRUE(
      is<reply::Unavailable>(world.ask(RelayId{5}, request::ReadResult{*world.shards().saved().begin()})));
  for (const RelayId id : {kSecond, kThird}) world.start(id);
  world.run_for(20s);
  EXPECT_EQ(world.copies_that_are(store::Dating::kFixed), 5 * Marked::kResults);
}

TEST(OldMarks, SoDoesAHomeThatWasCaughtUp) {
  Marked world({kFirst});
  ASSERT_TRUE(world.all_catch_up());
  MemoryStore disk;
  disk.lineage = world.machine(kSecond).disk.lineage;
  const store::Witness witness = world.machine(kFirst).disk.witness;
  for (const auto& [match, mark] : world.machine(kFirst).disk.copies())
    disk.execute({{0, store::Put{store::as_fetched_from(kFirst, store::as_read_from(witness, mark))}}});
  world.restart(kSecond, disk);
  world.run_for(20s);
  EXPECT_EQ(world.copies_that_are(store::Dating::kFixed), 3 * Marked::kResults);
}

TEST(OldMarks, F488TheDiskThatMadeAWrongOneGetsTheResultBack) {
  Marked world({kFirst});
  world.run_for(10s);
  for (const RelayId id : {kSecond, kThird}) world.kill(id);
  EXPECT_EQ(world.answered<reply::Saved>(), Marked::kResults);
}

TEST(OldMarks, AWrongOneCostsNoResultWhenTheOtherRelaysAreRemoved) {
  Marked world({kFirst});
  world.run_for(10s);
  for (const std::size_t sites : {2, 1}) {
    ASSERT_TRUE(world.all_catch_up());
    world.kill(world.running().back());
    ASSERT_EQ(world.roll_out(cities(0, sites)), 0);
  }
  ASSERT_TRUE(world.all_catch_up());
  EXPECT_EQ(world.answered<reply::Saved>(), Marked::kResults);
}

TEST(OldMarks, NorWhenTheyAreRemovedBeforeTheDatesAreFixed) {
  Marked world({kFirst}, 2);
  ASSERT_EQ(world.copies_that_are(store::Dating::kFixed), 0);
  EXPECT_TRUE(world.drain(kSecond, 10s));
  ASSERT_EQ(world.roll_out(cities(0, 1)), 0);
  world.run_for(5s);
  EXPECT_EQ(world.answered<reply::Saved>(), Marked::kResults);
}

TEST(OldMarks, NorWhenADeadOneIsRemovedThen) {
  Marked world({kFirst}, 2);
  world.kill(kSecond);
  for (const Duration gap : {5s, 0s}) ASSERT_EQ(world.roll_out(cities(0, 1), gap), 1);
  world.rewrite_mesh(cities(0, 2));
  world.start(kSecond);
  world.run_for(10s);
  world.kill(kSecond);
  ASSERT_EQ(world.roll_out(cities(0, 1), 5s), 0);
  EXPECT_EQ(world.answered<reply::Saved>(), Marked::kResults);
}

TEST(OldMarks, HoldUpNoRemovalOfARelayThatHasDrained) {
  Marked world({kFirst, kSecond, kThird}, 4);
  world.kill(RelayId{4});
  ASSERT_TRUE(world.drain(kFirst, 3s));
  world.run_for(20s);
  ASSERT_GT(world.copies_that_are(store::Dating::kOldMark), 0);
  EXPECT_EQ(world.roll_out(cities(1, 4)), 0);
}

TEST(OldMarks, ADrainFailsIfItWouldLeaveOnlyAWrongOneAndNoDateCanBeFixed) {
  Marked world({kFirst});
  world.kill(kThird);
  EXPECT_FALSE(world.drain(kSecond, 70s));
  for (const RelayId id : {kSecond, kThird}) world.start(id);
  world.run_for(10s);
  EXPECT_EQ(world.copies_that_are(store::Dating::kFixed), 3 * Marked::kResults);
}

TEST(OldMarks, ADrainWaitsForNoDateIfAHomeThatStaysHasAsMuch) {
  for (const std::set<RelayId>& marked : {std::set<RelayId>{}, {kFirst}, {kFirst, kSecond, kThird}}) {
    Marked world(marked, 4);
    world.kill(RelayId{4});
    EXPECT_TRUE(world.drain(kSecond, 3s));
    EXPECT_EQ(world.copies_that_are(store::Dating::kFixed), 0);
  }
}

TEST(OldMarks, NorWhenItsBackupIsRestoredOnTwoRelays) {
  Marked world({kFirst});
  const MemoryStore backup = world.back_up(kFirst);
  world.run_for(10s);
  world.machine(kThird).cut_off = true;
  for (const RelayId id : {kFirst, kSecond}) world.restart(id, backup);
  world.run_for(10s);
  world.machine(kThird).cut_off = false;
  world.run_for(10s);
  EXPECT_EQ(world.answered<reply::Saved>(), Marked::kResults);
}

TEST(OldMarks, NorWhenThatIsDoneBeforeTheDatesAreFixed) {
  Marked world({kFirst});
  world.restart(kSecond, world.back_up(kFirst));
  world.run_for(30s);
  EXPECT_EQ(world.answered<reply::Saved>(), Marked::kResults);
}

TEST(OldMarks, NorWhenRelease050RanOnBothAfterwards) {
  Marked world({kFirst});
  MemoryStore twin = world.back_up(kFirst);
  twin.witness = store::witness_from("what it wrote since");
  world.restart(kSecond, twin);
  world.run_for(30s);
  const std::ptrdiff_t expired = world.answered<reply::Expired>();
  KNOWN_BUG("F612") EXPECT_EQ(expired, 0);
  EXPECT_EQ(world.answered<reply::NoSuchMatch>(), 0);
  EXPECT_EQ(world.answered<reply::PresumedLost>(), 0);
}

TEST(OldMarks, RightOnesOutweighABackupThoughEveryDiskWasReplacedSince) {
  Marked world({kFirst, kSecond});
  const MemoryStore backup = world.back_up(kThird);
  world.restart(kThird, {});
  for (const RelayId id : {kSecond, kFirst}) {
    world.run_for(10s);
    world.restart(id, {});
  }
  world.run_for(10s);
  EXPECT_EQ(world.copies_that_are(store::Dating::kCopiedMark), 0);
  world.restart(kThird, backup);
  world.run_for(5s);
  EXPECT_EQ(world.answered<reply::Expired>(), Marked::kResults);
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

TEST(Expiry, ComesToALoneRelayThatHasAnEntryRelay) {
  Plan plan = cities(0, 1);
  plan.front().entries = 1;
  Aging world(plan);
  world.set_retention(10s);
  const MatchId match = world.play();
  world.run_for(20s);
  for (const RelayId id : world.running())
    EXPECT_TRUE(is<reply::Expired>(world.ask(id, request::ReadResult{match})));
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
  world.replace_every_disk();
  const reply::Endings page = world.read_feed(cursor);
  ASSERT_THAT(page.endings, testing::IsEmpty());
  EXPECT_TRUE(page.missed);
}

TEST(Expiry, SoDoesAReaderOfAnEmptyFeedAndOnlyIfItWasAway) {
  Aging world;
  world.set_retention(1min);
  FeedCursor cursor = world.read_feed({}).next;
  // The second time, the feed is empty because its endings have gone.
  for (int round = 0; round < 2; ++round) {
    world.play();
    world.age(24h * 8);
    world.replace_every_disk();
    const reply::Endings page = world.read_feed(cursor);
    EXPECT_TRUE(page.missed);
    cursor = page.next;
    EXPECT_FALSE(world.read_feed(cursor).missed);
  }
  world.play();
  world.age(24h * 5);
  const reply::Endings page = world.read_feed(cursor);
  EXPECT_THAT(page.endings, testing::SizeIs(1));
  EXPECT_FALSE(page.missed || page.rewound);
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
