// A seat names itself as the next authority, tells the players so, and never wins.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

TEST(LostCandidate, DoesNotStrandThePlayersBehindAnEntryRelay) {
  constexpr Node kEntry = 1;
  unsigned staged = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    Layout layout = region();
    layout.sites.resize(3);
    layout.sites[0].relays = 2;
    layout.sites[0].entries = 1;
    Story story(layout, seed);
    MatchPlan plan = wired(2);
    plan.pin = "a";
    plan.entries = {"a"};
    Fixture& match = story.play(plan);
    const Node authority = match.authority();
    const Node heir = node_of(match.roll().newest().seats.at(1));
    const Node other = node_of(match.roll().newest().seats.at(2));

    // The heir hears that the other doubts too, and nobody but the entry relay hears it stand.
    // That relay must not be its courier.
    fault::cut(story, heir, authority, kForGood);
    fault::cut(story, heir, other, kForGood, fault::Way::kOutOnly);
    for (const Node seat : {authority, other}) fault::cut(story, kEntry, seat, 420ms, fault::Way::kOutOnly);
    fault::pause(story, authority, 400ms);
    story.run_for(400ms);
    story.machines[heir]->crash();
    // The entry relay starts afresh, and only the clients remember the candidate.
    if (seed % 2 == 0) fault::crash(story, kEntry, 10ms);
    story.run_for(3s);
    staged += match.roll().newest().epoch == Epoch{1} ? 1 : 0;
    story.expect_smooth_play(*match.players[0]);
  }
  EXPECT_GT(staged, 0);
}

}  // namespace
}  // namespace tw::sim
