// Matches whose frames all cross one slow trunk, to an entry relay.
#include "lab/sim/lines.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

double least_frames_per_s_of_five_matches(std::uint64_t seed) {
  Story story({.sites = {{{0, 0}, 1, 1, 1}, {{30, 0}}, {{36, 0}}, {{30, 6}}}}, seed);
  MatchPlan plan = wired(4);
  plan.entries = {"a"};
  plan.pin = "b";
  for (int count = 1; count < 5; ++count) story.host(plan);
  const Node authority = story.play(plan).authority();
  const Node entry = node_of(std::ranges::find_if(story.mesh->relays, &Relay::entry)->id);
  story.network.degrade(authority, entry, {.up_kbit_s = 400, .down_kbit_s = 400}, true);
  story.run_for(2s);
  const double least = std::ranges::min(Service::during(story, 3s).frames_per_s);
  story.heal();
  return least;
}

// Ticks keep their order, so the same match would always be the first to ask for room.
TEST_OVER_SEEDS(ASlowTrunk, IsSharedByAllItsMatches) {
  constexpr std::uint64_t kRuns = 4;
  double sum = 0;
  for (std::uint64_t seed = 1; seed <= kRuns; ++seed) sum += least_frames_per_s_of_five_matches(seed);
  EXPECT_GT(sum / kRuns, 3.5);
  MISSES_AT_MOST(2) EXPECT_GT(sum / kRuns, 5);
}

}  // namespace
}  // namespace tw::sim
