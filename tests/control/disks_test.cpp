// One relay's calendar or mesh file is wrong; disks fill up or hang.
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

using testing::HasSubstr;

class OneWrongRelay : public testing::Test {
 protected:
  OneWrongRelay() {
    pass(24h * 3650);
    set_retention(24h * 30, {wrong, second, third});
  }

  void pass(Duration time) {
    for (const Relay& relay : world.mesh().relays) world.machine(relay.id).calendar_error += time;
    world.run_for(3s);
  }

  void set_retention(Duration period, const std::vector<RelayId>& relays) {
    world.rewrite_retention(static_cast<std::uint32_t>(period / 1s));
    for (const RelayId relay : relays) world.reload(relay);
    world.run_for(3s);
  }

  void replace_other_disks() {
    for (const RelayId relay : {second, third}) {
      world.restart(relay, {});
      world.run_for(5s);
    }
  }

  Reply read(const MatchId& match) { return world.ask(second, request::ReadResult{match}); }

  World world{europe(3)};
  const RelayId wrong = world.relay_at("london");
  const RelayId second = world.relay_at("paris");
  const RelayId third = world.relay_at("amsterdam");
};

TEST_F(OneWrongRelay, ACalendarIsReportedThoughTooFewSitesAreLeftToOutvoteIt) {
  world.kill(third);
  world.machine(wrong).calendar_error += 2h;
  world.run_for(10s);
  EXPECT_GT(world.status(wrong).calendar_error, 119min);
  EXPECT_LT(world.status(second).calendar_error, -119min);
}

TEST_F(OneWrongRelay, ACalendarThatRunsAheadExpiresNothing) {
  const MatchId match = world.play();
  world.machine(wrong).calendar_error += 24h * 365;
  world.run_for(5s);
  EXPECT_GT(world.status(wrong).calendar_error, 24h * 364);
  EXPECT_LT(std::chrono::abs(world.status(second).calendar_error), 2s);
  replace_other_disks();
  EXPECT_TRUE(is<reply::Saved>(read(match)));
  pass(24h * 31);
  EXPECT_TRUE(is<reply::Expired>(read(match)));
}

TEST_F(OneWrongRelay, ACalendarThatWasBehindAgesNothing) {
  world.machine(wrong).calendar_error -= 24h * 365;
  world.run_for(3s);
  const MatchId match = world.play();
  world.machine(wrong).calendar_error += 24h * 365;
  world.run_for(5s);
  replace_other_disks();
  EXPECT_TRUE(is<reply::Saved>(read(match)));
}

TEST_F(OneWrongRelay, ACalendarThatIsBehindKeepsNothingAlive) {
  const MatchId match = world.play();
  world.machine(wrong).calendar_error -= 24h * 365;
  pass(24h * 31);
  EXPECT_TRUE(world.machine(wrong).disk.copies().at(match).expired());
  EXPECT_TRUE(is<reply::Expired>(read(match)));
}

TEST_F(OneWrongRelay, ItsWordIsNotEnoughWhenItIsAloneOrOneOfTwo) {
  const MatchId match = world.play();
  world.machine(wrong).calendar_error += 24h * 365;
  for (const RelayId relay : {third, second}) {
    world.kill(relay);
    world.restart(wrong, MemoryStore(world.machine(wrong).disk));
    world.run_for(5s);
    EXPECT_FALSE(world.machine(wrong).disk.copies().at(match).expired());
  }
}

TEST_F(OneWrongRelay, ItsCalendarTrimsNothingFromTheFeed) {
  world.play();
  world.machine(wrong).calendar_error += 24h * 365;
  world.run_for(5s);
  world.kill(second);
  world.kill(third);
  world.run_for(2s);
  EXPECT_EQ(std::get<reply::Endings>(world.ask(wrong, request::Endings{})).endings.size(), 1U);
}

TEST_F(OneWrongRelay, AShortRetentionInItsFileAloneExpiresNothing) {
  const MatchId match = world.play();
  pass(24h);
  set_retention(1min, {wrong});
  set_retention(24h * 30, {second, third});
  replace_other_disks();
  EXPECT_TRUE(is<reply::Saved>(read(match)));
}

Reply try_to_create(World& world) {
  return world.ask(world.any(), world.lobby_in("london"));
}

TEST(Disks, MatchesAreRefusedWhileTheRunningOnesCanStillBeSaved) {
  World world(europe(3));
  const auto set_low = [&](const char* site, bool low) {
    world.machine(world.relay_at(site)).disk.set_space({.free_bytes = 1000, .low = low});
    world.run_for(2s);
  };
  set_low("paris", true);
  const MatchId running = world.create("london").match;
  set_low("amsterdam", true);
  EXPECT_THAT(std::get<reply::Unavailable>(try_to_create(world)).why, HasSubstr("nearly full"));
  EXPECT_TRUE(world.status(world.relay_at("paris")).disk_low);
  world.ask(world.any(), request::End{running});
  EXPECT_TRUE(world.is_saved_within(running, 2s));
  set_low("paris", false);
  EXPECT_TRUE(is<reply::Created>(try_to_create(world)));
}

TEST(Disks, MatchesAreRefusedWhileOneOfThreeHomesIsFullAndAnotherIsDown) {
  World world(europe(3));
  const RelayId amsterdam = world.relay_at("amsterdam");
  world.machine(world.relay_at("paris")).disk.set_full(true);
  world.run_for(32s);
  ASSERT_TRUE(is<reply::Created>(try_to_create(world)));
  world.kill(amsterdam);
  world.run_for(2s);
  const Reply reply = try_to_create(world);
  ASSERT_TRUE(is<reply::Unavailable>(reply));
  EXPECT_THAT(std::get<reply::Unavailable>(reply).why, HasSubstr("have room"));
  world.start(amsterdam);
  world.run_for(5s);
  EXPECT_TRUE(is<reply::Created>(try_to_create(world)));
}

TEST(Disks, WhenAllFailReadsGoOnAndMatchesAreRefusedUntilTheyRecover) {
  World world(europe(3));
  const MatchId saved = world.play();
  for (const Relay& relay : world.mesh().relays) world.machine(relay.id).disk.set_full(true);
  world.run_for(32s);
  EXPECT_TRUE(is<reply::Unavailable>(try_to_create(world)));
  EXPECT_TRUE(is<reply::Saved>(world.ask(world.any(), request::ReadResult{saved})));
  EXPECT_EQ(std::get<reply::Endings>(world.ask(world.any(), request::Endings{})).endings.size(), 1U);
  for (const Relay& relay : world.mesh().relays) world.machine(relay.id).disk.set_full(false);
  world.run_for(2s);
  EXPECT_TRUE(is<reply::Created>(try_to_create(world)));
}

TEST(Disks, OneThatHangsIsReportedAndItsEndIsToo) {
  World world(europe(3));
  const RelayId paris = world.relay_at("paris");
  world.machine(paris).disk_delay = 20s;
  world.play();
  world.run_for(12s);
  EXPECT_THAT(world.status(paris).store_trouble, HasSubstr("has not answered"));
  world.machine(paris).disk_delay = 2ms;
  world.run_for(12s);
  EXPECT_EQ(world.status(paris).store_trouble, "");
}

TEST(Disks, StatusSaysHowManyDaysAreLeft) {
  World world(europe(3));
  const RelayId paris = world.relay_at("paris");
  EXPECT_FALSE(world.status(paris).disk_days_left);
  for (std::uint64_t second = 1; second <= 100; ++second) {
    world.machine(paris).disk.set_space({.used_bytes = 1000 * second, .free_bytes = 864'000'000});
    world.run_for(1s);
  }
  EXPECT_NEAR(world.status(paris).disk_days_left.value(), 10, 0.5);
}

}  // namespace
}  // namespace tw::test
