#include "net/arrival_clock.h"

#include <gtest/gtest.h>

namespace tw::net {
namespace {

constexpr Instant kStart{100s};
constexpr Duration kWallAtStart = 1'700'000'000s;

ArrivalClock::Reading reading(Duration elapsed, Duration jump = {}) {
  return {kStart + elapsed, kWallAtStart + elapsed + jump};
}

TEST(ArrivalClock, StampsFromBeforeAndAfterAJumpAreBothRight) {
  for (const Duration jump : {Duration{1h}, Duration{-1h}, Duration{1s}, Duration{-20ms}}) {
    ArrivalClock clock(reading(0ms));
    clock.emptied(kStart + 10ms);
    clock.advance(reading(14ms, jump));
    EXPECT_EQ(clock.arrival(reading(11ms).wall), kStart + 11ms);
    EXPECT_EQ(clock.arrival(reading(13ms, jump).wall), kStart + 13ms);
    clock.advance(reading(16ms, jump));
    EXPECT_EQ(clock.arrival(reading(15ms, jump).wall), kStart + 15ms);
  }
}

TEST(ArrivalClock, NoStampGivesAnArrivalInTheFutureOrBeforeWhatWasHeard) {
  ArrivalClock clock(reading(0ms));
  clock.emptied(kStart + 10ms);
  clock.advance(reading(12ms));
  EXPECT_EQ(clock.arrival(reading(9ms).wall), kStart + 10ms);
  EXPECT_EQ(clock.arrival(reading(1h).wall), kStart + 12ms);
  EXPECT_EQ(clock.heard_until(), kStart + 12ms);
}

TEST(ArrivalClock, ADatagramThatWaitedOutAPauseKeepsItsTime) {
  ArrivalClock clock(reading(0ms));
  clock.advance(reading(60s));
  EXPECT_EQ(clock.arrival(reading(5ms).wall), kStart + 5ms);
  EXPECT_EQ(clock.heard_until(), kStart + 5ms);
}

}  // namespace
}  // namespace tw::net
