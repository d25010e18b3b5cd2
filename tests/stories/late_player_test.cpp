// A late player's frames hold two views, and so ask more of its line than anybody else's.
#include "lab/sim/lines.h"
#include "tests/base/known_bug.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

/// What the simulator's check of recovery says after a drain, of a game with views of 9 kB.
std::vector<std::string> shortfalls(double buffer_kb, std::uint64_t seed = 1) {
  Layout layout = region();
  layout.rules = {.tick_rate = 128, .ballast_bytes = 9000};
  World world(layout, seed, nullptr);
  world.run_for(1s);
  MatchPlan plan = wired(2);
  plan.entrants[1].habits.late_by = 149ms;
  plan.entrants[1].access.down_kbit_s = 13'000;
  plan.entrants[1].access.buffer_kb = buffer_kb;
  const Fixture& match = world.host(plan);
  world.run_for(2s);
  fault::drain(world, match.authority(), 1s);
  world.run_for(1s);
  check_recovery(world, std::nullopt);
  std::vector<std::string> lines = world.failures.lines();
  std::erase_if(lines, [](const std::string& line) { return !line.starts_with("recovery"); });
  return lines;
}

TEST(LatePlayer, GetsItsFramesBackThoughItsLineBuffersLittleMoreThanAView) {
  EXPECT_THAT(shortfalls(128), testing::IsEmpty());
  for (std::uint64_t seed = 1; seed <= 3; ++seed)
    EXPECT_THAT(shortfalls(12, seed), testing::IsEmpty()) << seed;
}

TEST(LatePlayer, GetsItsFramesBackThoughItsLineBuffersLessThanAView) {
  const std::vector<std::string> lines = shortfalls(8);
  KNOWN_BUG("K29") EXPECT_THAT(lines, testing::IsEmpty());
}

}  // namespace
}  // namespace tw::sim
