#include "relay/sleep_meter.h"

#include <gtest/gtest.h>

namespace tw {
namespace {

/// After ten seconds of which each went like this.
double taken_share(Duration slept, Duration idle, Duration others_user) {
  SleepMeter meter;
  for (int second = 100; second <= 110; ++second)
    meter.note({Instant{second * 1s}, second * slept, second * idle, second * others_user});
  return meter.taken_share();
}

TEST(SleepMeter, CountsTheKernelsWorkWhileTheShardSleeps) {
  EXPECT_NEAR(taken_share(600ms, 420ms, 0ms), 0.3, 0.001);
  EXPECT_EQ(taken_share(600ms, 610ms, 0ms), 0);
  EXPECT_EQ(taken_share(0ms, 0ms, 0ms), 0);
}

TEST(SleepMeter, TimeThatAnotherProgramUsesIsStillSpare) {
  EXPECT_EQ(taken_share(600ms, 0ms, 600ms), 0);
  EXPECT_NEAR(taken_share(600ms, 0ms, 420ms), 0.3, 0.001);
}

TEST(SleepMeter, AnotherProgramsSystemCallsCannotFillAQuietShard) {
  EXPECT_NEAR(taken_share(950ms, 0ms, 0ms), 50.0 / 950, 0.001);
}

TEST(SleepMeter, OneReadingSaysNothing) {
  SleepMeter meter;
  meter.note({Instant{100s}, 1s, 0s, 0s});
  EXPECT_EQ(meter.taken_share(), 0);
}

}  // namespace
}  // namespace tw
