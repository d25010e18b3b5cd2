#include "match/followed_clock.h"

#include <gtest/gtest.h>

#include <random>

namespace tw {
namespace {

TEST(FollowedClock, IsNeverAheadNorFarBehindAtAnyRateThatIsAllowed) {
  for (std::uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937 dice(seed);
    const auto below = [&](std::int64_t end) { return static_cast<std::int64_t>(dice() % end); };
    const MatchClock theirs{Instant{}, 20 + below(109)};
    const std::int64_t permille = 970 + below(61);
    const auto ours = [&](Tick tick) {
      return Instant{1h} + theirs.due(tick).time_since_epoch() * permille / 1000;
    };

    FollowedClock clock({ours({}), theirs.tick_rate}, ours({}));
    for (Tick tick{1}; tick.value < 5000;) {
      const Duration delay = below(50) * 1ms;
      clock.see(tick, ours(tick) + delay, 60ms);
      ASSERT_LE(clock.at(ours(tick) + delay).due(tick), ours(tick) + delay) << seed;
      tick = tick + (below(100) == 0 ? below(600) : 1);
      ASSERT_GE(clock.at(ours(tick)).due(tick), ours(tick) - 2ms) << seed;
    }
  }
}

TEST(MatchClock, KnowsToTheNanosecondWhetherATickIsDue) {
  for (const std::int64_t rate : {1, 30, 60, 64, 127}) {
    const MatchClock clock{Instant{5s}, rate};
    for (const Tick tick : {Tick{}, Tick{1}, Tick{7}, Tick{60}, Tick{10'000'001}}) {
      EXPECT_TRUE(clock.is_before(clock.due(tick) - 1ns, tick));
      EXPECT_FALSE(clock.is_before(clock.due(tick), tick));
    }
  }
}

}  // namespace
}  // namespace tw
