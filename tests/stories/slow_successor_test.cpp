#include "tests/stories/story.h"

namespace tw::sim {
namespace {

// No release says how far the predecessor got, so only the gate holds the successor back.
TEST(Order, ASuccessorThatIsSlowToCatchUpGoesBehindNoHeadOfASilentPredecessor) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Layout layout = region();
    layout.rules.tick_rate = 128;
    Story story(layout, seed);
    Fixture& match = story.play(wired(2));
    const Node first = match.authority();
    fault::isolate(story, first, kForGood, fault::From::kRelays, fault::Way::kOutOnly);
    for (const auto& machine : story.machines) machine->step_cost = machine->node() == first ? 0ms : 5ms;
    story.run_for(400ms);
    for (const auto& machine : story.machines) machine->step_cost = {};
    story.run_for(2s);
    EXPECT_NE(match.authority(), first);
    story.conclude();
  }
}

}  // namespace
}  // namespace tw::sim
