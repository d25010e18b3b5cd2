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

/// The second review of each probe misses a burst's datagrams, of which so many come two reviews later.
double found_if_bursts_are_missing(std::int32_t come_late) {
  Allowance allowance;
  for (int count = 0, probed = 0; count < 200; ++count) {
    probed += allowance.is_probing() ? 1 : 0;
    const std::int32_t lost = probed == 2 ? 80 : probed == 4 ? -come_late : 0;
    allowance.review({.offered = 5000 + allowance.padding(),
                      .use = 5000,
                      .players = 5000,
                      .affordable = 9000,
                      .evidence = Evidence{{}, lost > 0 ? 0.2 : 0},
                      .count = {300, lost}},
                     25ms);
    if (!allowance.is_probing()) probed = 0;
    if (allowance.wants_probe()) allowance.probe();
  }
  return allowance.found();
}

TEST(AnAllowance, F495IsNotFoundByDatagramsThatWereOnlyOvertaken) {
  EXPECT_EQ(found_if_bursts_are_missing(80), 0);
  EXPECT_GT(found_if_bursts_are_missing(20), 0);
}

}  // namespace
}  // namespace tw
