#include "hitscan.h"

#include <gtest/gtest.h>

namespace {

/// Player 0 shoots at player 1, who is at x = tick.
class HitscanTest : public testing::Test {
 protected:
  /// Steps a tick, and returns how old the place is that its shot is judged by.
  std::int32_t shoot(std::uint8_t claimed, std::uint16_t late_ticks = 0) {
    const auto now = static_cast<std::int32_t>(++tick_);
    const std::int32_t age = hitscan_age(&scan_, tick_, 0, claimed, late_ticks);
    const HitscanPlace seen = hitscan_place(&scan_, tick_, 1, age);
    hitscan_remember(&scan_, tick_, 1, {now, 0});
    return now - seen.x;
  }
  void settle(std::uint8_t claimed) {
    for (int tick = 0; tick < kHitscanAgeMax * kHitscanTicksPerStep; ++tick) shoot(claimed);
  }

 private:
  Hitscan scan_{};
  std::uint32_t tick_ = 0;
};

TEST_F(HitscanTest, AnHonestShotIsJudgedByWhatWasDrawn) {
  for (std::uint8_t age = 1; age <= kHitscanAgeMax; ++age) {
    settle(age);
    EXPECT_EQ(shoot(age), age);
  }
}

TEST_F(HitscanTest, NoClaimReachesPastTheBoundOrIntoTheFuture) {
  settle(255);
  EXPECT_EQ(shoot(255), kHitscanAgeMax);
  EXPECT_EQ(shoot(255, 9), kHitscanAgeMax - 9);
  EXPECT_EQ(shoot(255, 0xffff), 1);
  settle(0);
  EXPECT_EQ(shoot(0), 1);
}

TEST_F(HitscanTest, OneShotCannotPickItsPast) {
  settle(6);
  EXPECT_EQ(shoot(12), 6 + kHitscanAgeSlack);
  EXPECT_EQ(shoot(1), 6 - kHitscanAgeSlack);
}

}  // namespace
