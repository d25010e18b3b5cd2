// The last step of a rotation.
#include "lab/sim/onlooker.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

TEST(ARemovedSecret, F956EndsTheLinksOfItsTickets) {
  Story story;
  Fixture& match = story.play(wired(1));
  Onlookers crowd(story, match, {0, 0});
  const auto& spectator = crowd.add(crowd.ticket());
  story.run_for(2s);
  story.network.on_send = [](const Datagram& /*the wiretap knows only the first secret*/) {};
  Mesh file = *story.mesh;
  const auto who_is_served = [&] {
    for (const auto& machine : story.machines) machine->reload(std::make_shared<Mesh>(file));
    story.excuse_fault();
    story.run_for(1s);
    const std::uint32_t states = spectator.states;
    const bool plays = story.during(1s, *match.players[0]).frames > 0;
    return std::pair(plays, spectator.states > states);
  };
  file.other_secret = derive({}, "new");
  EXPECT_EQ(who_is_served(), std::pair(true, true));
  std::swap(file.secret, *file.other_secret);
  EXPECT_EQ(who_is_served(), std::pair(true, true));
  file.other_secret.reset();
  const auto [plays, watches] = who_is_served();
  EXPECT_FALSE(plays);
  EXPECT_FALSE(watches);
}

}  // namespace
}  // namespace tw::sim
