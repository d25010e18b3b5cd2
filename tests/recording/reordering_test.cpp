// Matches that end while a trunk reorders.
#include "tests/recording/recorded.h"

namespace tw::sim {
namespace {

// After one gap an authority repeats its records unasked, so the trunk must be sound until the end.
TEST(Recordings, KeepTheirEndThoughTheRecordThatClosesTheLogOvertakesTheConclusion) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Recorded story({.sites = {{{0, 0}}, {{4, 0}}, {{120, 0}}}}, seed);
    Fixture& match = story.play_recorded();
    story.machines[0]->ask(request::End{match.id()}, [](const Reply& /*reply*/) {});
    story.run_for(seed * 8ms);
    fault::reorder(story, 0b001, 0b100, {1, 150ms}, 20ms);
    story.finish(match);
    story.run_for(3s);
    EXPECT_EQ(story.verify(match, 0), std::nullopt) << seed;
  }
}

}  // namespace
}  // namespace tw::sim
