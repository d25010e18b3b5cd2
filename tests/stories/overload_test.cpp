// What a relay gives up when it has too little time or bandwidth, and that it takes it all back.

#include "tests/stories/story.h"

namespace tw::sim {
namespace {

MatchPlan pinned(std::size_t players) {
  MatchPlan plan = wired(players);
  plan.pin = "a";
  return plan;
}

std::uint32_t slowed_matches(Story& story) {
  return story.loads().at(0).slowed;
}

TEST(Overload, SlowsFramesButNoVerdictAndEndsWhenItsCauseEnds) {
  Story story;
  for (int count = 0; count < 15; ++count) story.host(pinned(2));
  const Player& player = *story.play(pinned(2)).players[0];

  story.machines[0]->work_per_reading = 400us;
  story.run_for(1s);
  EXPECT_GT(slowed_matches(story), 0U);
  const Player::Experience strained = story.during(2s, player);
  EXPECT_GE(strained.on_tick, 2 * story.layout.rules.tick_rate - 6);
  EXPECT_EQ(strained.on_tick, strained.verdicts);

  story.machines[0]->work_per_reading = {};
  story.run_for(1s);
  EXPECT_EQ(slowed_matches(story), 0U);
  story.expect_smooth_play(player);
  EXPECT_EQ(story.tally.takeovers, 0);
  story.conclude();
}

TEST(Overload, AnEgressBudgetSlowsTheMatchThatSendsMost) {
  const auto bytes_sent_in_a_second = [](Story& story) {
    const std::uint64_t before = story.loads().at(0).counters.player_bytes_out;
    story.run_for(1s - 2 * report::kLoadPeriod);
    return story.loads().at(0).counters.player_bytes_out - before;
  };
  Layout layout = region();
  {
    Story unlimited(layout);
    unlimited.host(pinned(6));
    unlimited.play(pinned(2));
    layout.egress_bytes_per_s = bytes_sent_in_a_second(unlimited) * 3 / 4;
    unlimited.conclude();
  }
  Story story(layout);
  const Fixture& large = story.host(pinned(6));
  const Fixture& small = story.play(pinned(2));

  EXPECT_LE(bytes_sent_in_a_second(story), layout.egress_bytes_per_s);
  story.expect_smooth_play(*small.players[0]);
  const Player::Experience slowed = story.during(1s, *large.players[0]);
  EXPECT_LE(slowed.frames, layout.rules.tick_rate * 2 / 3);
  EXPECT_EQ(slowed.on_tick, slowed.verdicts);
  EXPECT_GE(slowed.on_tick, layout.rules.tick_rate - 3);
  story.conclude();
}

}  // namespace
}  // namespace tw::sim
