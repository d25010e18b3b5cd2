// A relay whose trunks have a network interface of their own.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

TEST(TrunksApart, AreNotPaddedToTryThePlayersLink) {
  Layout layout = region();
  layout.trunks_apart = true;
  Story story(layout);
  std::size_t to_relays = 0;
  std::size_t to_players = 0;
  story.network.on_send = [&, tap = story.network.on_send](const Datagram& datagram) {
    if (node_of(datagram.from) == 0)
      (node_of(datagram.to) < story.machines.size() ? to_relays : to_players) += datagram.bytes.size();
    tap(datagram);
  };
  MatchPlan plan = wired(6);
  plan.pin = "a";
  for (int count = 0; count < 12; ++count) story.host(plan);
  story.run_for(500ms);
  for (int look = 0; look < 20; ++look) {
    to_relays = to_players = 0;
    story.run_for(250ms);
    EXPECT_LT(to_relays, to_players);
  }
  story.conclude();
}

TEST_OVER_SEEDS(TrunksApart, CountAsLoadOnceTheyAllQueueButCostNoFrames) {
  Layout layout = region();
  layout.trunks_apart = true;
  Story story(layout);
  MatchPlan plan = wired(2);
  plan.pin = "a";
  for (int count = 0; count < 6; ++count) story.host(plan);
  story.play(plan);
  EXPECT_EQ(story.loads().at(0).link_share, 0);
  fault::degrade(story, 0, {.delay = 20ms}, 2s);
  story.run_for(150ms);
  const report::Load load = story.loads().at(0);
  MISSES_AT_MOST(5) EXPECT_GT(load.link_share, 0.88);
  EXPECT_EQ(load.slowed, 0);
  EXPECT_GT(std::max(load.link_share, story.loads().at(0).link_share), 0.88);
  story.run_for(5s);
  EXPECT_EQ(story.loads().at(0).link_share, 0);
  story.conclude();
}

}  // namespace
}  // namespace tw::sim
