// Results that were given a wrong date, though most sites' calendars are right.
#include "tests/control/fixture.h"

namespace tw::test {
namespace {

constexpr Duration kYear = 24h * 365;
constexpr Duration kRetention = 24h * 30;

class WrongDates : public testing::Test {
 protected:
  WrongDates() {
    world.rewrite_retention(kRetention / 1s);
    for (const RelayId home : homes) {
      world.machine(home).calendar_error += 10 * kYear;
      world.reload(home);
    }
    world.run_for(5s);
  }

  /// Of a result that is a minute old.
  std::size_t relays_that_call_it_expired() {
    world.run_for(1min);
    return std::ranges::count_if(
        homes, [&](RelayId home) { return is<reply::Expired>(world.ask(home, request::ReadResult{match})); });
  }

  /// The first two homes' calendars are a year behind.
  void save_while_only_the_first_are_up(std::size_t up) {
    for (const RelayId home : std::span(homes).first(2)) world.machine(home).calendar_error -= kYear;
    for (const RelayId home : std::span(homes).subspan(up)) world.kill(home);
    world.run_for(5s);
    for (int repeat = 0; !world.is_saved_within(match, 200ms); ++repeat) {
      ASSERT_LT(repeat, 20);
      world.finish(homes[0], match);
    }
    for (const RelayId home : std::span(homes).subspan(up)) world.start(home);
  }

  /// Saves the result. A backup has no date for it if the calendars did not agree just then.
  MemoryStore save_and_back_up_without_a_date() {
    world.finish(homes[0], match);
    world.run_for(2s);
    store::Copy copy = world.machine(homes[0]).disk.copies().at(match);
    copy.stored_at_s = store::kUndated;
    copy.date_fixed = false;
    MemoryStore backup;
    backup.execute({{.task = store::Put{copy}}});
    return backup;
  }

  void age(Duration by) {
    for (const RelayId home : homes) world.machine(home).calendar_error += by;
  }

  World world;
  const MatchId match = numbered_match(1);
  const std::vector<RelayId> homes = world.homes_of(match);
};

TEST_F(WrongDates, TwoCalendarsOfFiveAgeNothingWhileAllAreUp) {
  save_while_only_the_first_are_up(5);
  EXPECT_EQ(relays_that_call_it_expired(), 0U);
}

TEST_F(WrongDates, TwoCalendarsOfFiveAgeNothingWhileTwoOthersAreDown) {
  save_while_only_the_first_are_up(3);
  EXPECT_EQ(relays_that_call_it_expired(), 0U);
  age(kRetention);
  EXPECT_EQ(relays_that_call_it_expired(), homes.size());
}

TEST_F(WrongDates, TwoCalendarsOfFiveAgeNothingWhileAllOthersAreDown) {
  save_while_only_the_first_are_up(2);
  EXPECT_EQ(relays_that_call_it_expired(), 0U);
  age(kRetention);
  EXPECT_EQ(relays_that_call_it_expired(), homes.size());
}

TEST_F(WrongDates, TwoCalendarsOfFiveThatRunAheadExpireNothingWhileAllOthersAreDown) {
  world.finish(homes[0], match);
  world.run_for(2s);
  for (const RelayId home : std::span(homes).subspan(2)) world.kill(home);
  world.run_for(2s);
  for (const RelayId home : std::span(homes).first(2)) world.machine(home).calendar_error += kYear;
  world.run_for(10s);
  for (const RelayId home : std::span(homes).subspan(2)) world.start(home);
  EXPECT_EQ(relays_that_call_it_expired(), 0U);
}

/// A relay of 0.2.1 dated its copies by its own calendar, and an upgrade keeps those dates.
TEST_F(WrongDates, ThoseThatAnEarlierReleaseWroteOnTwoDisksOfFiveExpireNothing) {
  world.finish(homes[0], match);
  world.run_for(2s);
  ASSERT_EQ(world.copies_of(match), homes.size());
  for (const RelayId home : homes) {
    store::Copy copy = world.machine(home).disk.copies().at(match);
    if (home == homes[0] || home == homes[1]) copy.stored_at_s -= kYear / 1s;
    copy.date_fixed = false;
    MemoryStore upgraded;
    upgraded.execute({{.task = store::Put{copy}}});
    world.restart(home, upgraded);
  }
  const std::size_t expired = relays_that_call_it_expired();
  EXPECT_EQ(expired, 0U);
  for (const RelayId home : homes) EXPECT_FALSE(world.machine(home).disk.copies().at(match).expired());
  age(kRetention);
  EXPECT_EQ(relays_that_call_it_expired(), homes.size());
}

/// Two marks and three young copies again, but here the marks are right.
TEST_F(WrongDates, BackupsWithoutDatesOnThreeDisksOfFiveBringNothingBack) {
  const MemoryStore backup = save_and_back_up_without_a_date();
  age(2 * kRetention);
  ASSERT_EQ(relays_that_call_it_expired(), homes.size());
  for (const RelayId home : std::span(homes).subspan(2)) world.restart(home, backup);
  EXPECT_EQ(relays_that_call_it_expired(), homes.size());
}

TEST_F(WrongDates, ABackupWithoutDatesProlongsNothing) {
  const MemoryStore backup = save_and_back_up_without_a_date();
  age(kRetention / 2);
  world.restart(homes[0], backup);
  EXPECT_EQ(relays_that_call_it_expired(), 0U);
  age(kRetention / 2);
  EXPECT_EQ(relays_that_call_it_expired(), homes.size());
}

TEST_F(WrongDates, ABackupWithoutDatesBringsNothingBackWhileOtherHomesAreDown) {
  const MemoryStore backup = save_and_back_up_without_a_date();
  age(2 * kRetention);
  ASSERT_EQ(relays_that_call_it_expired(), homes.size());
  for (const RelayId home : std::span(homes).subspan(1)) world.kill(home);
  world.restart(homes[0], backup);
  for (const RelayId home : std::span(homes).subspan(1, 2)) {
    world.run_for(5s);
    EXPECT_FALSE(is<reply::Saved>(world.ask(homes[0], request::ReadResult{match})));
    world.start(home);
  }
  world.run_for(5s);
  EXPECT_TRUE(world.machine(homes[0]).disk.copies().at(match).expired());
}

TEST_F(WrongDates, F930ACalendarThatHasJustSteppedDatesNoMatch) {
  constexpr std::int64_t kTodayS = 1'800'000'000;
  const Instant now = world.now();
  for (const Duration step : {-kYear, kYear}) {
    control::Calendar calendar;
    calendar.set_own(1000 * kTodayS, now);
    for (const RelayId other : std::span(homes).subspan(1)) calendar.hear(other, {1000 * kTodayS}, now);
    calendar.review(*world.machine(homes[0]).plane->view(), now);
    calendar.set_own(1000 * kTodayS + to_ms(step), now);
    EXPECT_EQ(calendar.wall_clock(now).date_at(now), (MatchDate{kTodayS, false, kTodayS}));
  }
}

}  // namespace
}  // namespace tw::test
