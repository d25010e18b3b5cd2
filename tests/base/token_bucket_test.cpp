#include "base/token_bucket.h"

#include <gtest/gtest.h>

#include "tests/base/dice.h"

namespace tw {
namespace {

constexpr Rate kRate{.per_second = 100, .burst = 5};

int take_all(TokenBucket& bucket, Instant now) {
  int taken = 0;
  while (bucket.take(kRate, now)) ++taken;
  return taken;
}

TEST(TokenBucket, StartsFullRefillsAtItsRateAndHoldsNoMoreThanABurst) {
  TokenBucket bucket;
  EXPECT_EQ(take_all(bucket, Instant{}), 5);
  EXPECT_EQ(take_all(bucket, Instant{9ms}), 0);
  EXPECT_EQ(take_all(bucket, Instant{20ms}), 2);
  EXPECT_EQ(take_all(bucket, Instant{1h}), 5);
}

TEST(TokenBucket, AgreesWithCountingTokens) {
  Dice dice(1);
  TokenBucket bucket;
  Instant now;
  std::int64_t tenths = 50;  // A millisecond earns one.
  for (int round = 0; round < 5000; ++round) {
    const auto waited_ms = dice.below<std::int64_t>(40);
    const auto wanted = 1 + dice.below<std::int64_t>(6);
    now += 1ms * waited_ms;
    tenths = std::min<std::int64_t>(tenths + waited_ms, 50);
    const bool affordable = 10 * wanted <= tenths;
    ASSERT_EQ(bucket.take(kRate, now, wanted), affordable) << "round " << round;
    if (affordable) tenths -= 10 * wanted;
  }
}

}  // namespace
}  // namespace tw
