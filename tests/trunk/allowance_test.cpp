#include "trunk/allowance.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tw {
namespace {

/// A shard behind a network that queues what is over `allowed`.
struct Shaped {
  Shaped() {
    for (int count = 0; count < 200 && allowance.found() == 0; ++count) review();
  }

  void review() {
    const double offered = players + allowance.padding();
    queue =
        std::max(queue + std::chrono::duration_cast<Duration>(25ms * (offered / allowed - 1)), Duration{});
    allowance.review({.offered = offered,
                      .use = players,
                      .players = players,
                      .affordable = 9000,
                      .evidence = Evidence{queue, 0}},
                     25ms);
    if (allowance.wants_probe()) allowance.probe();
  }

  Allowance allowance;
  double players = 5000;
  double allowed = 10'000;
  Duration queue{};
};

TEST(AFoundAllowance, IsNotProbedAgainBecauseInheritedPlayersHaveComeNearIt) {
  Shaped shard;
  ASSERT_NEAR(shard.allowance.found(), shard.allowed, 2000);
  shard.players = 9000;
  shard.review();
  EXPECT_FALSE(shard.allowance.is_probing());
}

TEST(AFoundAllowance, RisesWithoutBeingDroppedWhenItProvesALittleLow) {
  Shaped shard;
  shard.allowed = 1.25 * shard.allowance.found();
  for (int count = 0; count < 800; ++count) {
    shard.review();
    ASSERT_GT(shard.allowance.found(), 0);
  }
  EXPECT_NEAR(shard.allowance.found(), shard.allowed, 0.15 * shard.allowed);
}

}  // namespace
}  // namespace tw
