// A drain waits for what delayed spectators have yet to see, and should wait for no more.
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

/// Of three standbys in turn, while a spectator watches with a delay of 2 s.
std::int64_t longest_drain_ms(bool diverges, std::uint64_t seed) {
  Stage stage(region(), seed);
  const MatchId match = stage.open(stage.lobby(1));
  const Viewer viewer(stage, match, {.place = stage.place_of(1)}, 2);
  stage.run_for(3s);
  if (diverges) fault::diverge(stage);
  stage.run_for(5s);
  Duration longest{};
  for (const std::size_t rank : {1, 2, 1}) {
    Machine& leaver = *stage.machines[stage.seat(match, rank)];
    const Instant began = stage.timeline.now();
    leaver.drain();
    EXPECT_TRUE(stage.run_until([&] { return !leaver.is_running(); }, 30s));
    longest = std::max(longest, stage.timeline.now() - began);
    leaver.start();
    stage.run_for(1s);
  }
  stage.heal();
  return to_ms(longest);
}

TEST(AWatchedMatch, HoldsADrainNoLongerForDiverging) {
  constexpr std::int64_t kDrainMsMax = 4500;
  EXPECT_LT(longest_drain_ms(false, 1), kDrainMsMax);
  std::int64_t drain_ms = 0;
  for (std::uint64_t seed = 1; seed <= 24 && drain_ms < kDrainMsMax; ++seed)
    drain_ms = longest_drain_ms(true, seed);
  KNOWN_BUG("F220") EXPECT_LT(drain_ms, kDrainMsMax);
}

}  // namespace
}  // namespace tw::sim
