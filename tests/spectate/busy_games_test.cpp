// A spectator who is never away gets every event of a busy game, on any line that has room for them.
#include "lab/sim/onlooker.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

void expect_to_keep_up(std::uint32_t per_tick, const lab::Link& line) {
  const QuirkyGame game({.events_per_tick = per_tick, .event_bytes = TW_EVENT_BYTES_MAX});
  Story story;
  Fixture& match = story.play(wired(1));
  Onlookers crowd(story, match, {}, line);
  for (int count = 0; count < 3; ++count) crowd.add(crowd.ticket());
  story.run_for(10s);
  std::vector<std::pair<std::uint32_t, std::uint32_t>> before;
  for (const Onlookers::One& one : crowd.all) before.emplace_back(one.gaps, one.states);
  story.run_for(30s);
  match.end();
  story.run_for(5s);
  for (const Onlookers::One& one : crowd.all) {
    const auto [gaps_for_coming_late, states] = before[one.port];
    EXPECT_EQ(one.gaps, gaps_for_coming_late);
    EXPECT_GT(one.states - states, 30U * 20);
    EXPECT_EQ(one.closed, TW_CLOSE_SAVED) << "it was seconds behind at the end";
  }
  story.conclude();
}

TEST(BusyGames, AreFollowedThroughLoss) {
  expect_to_keep_up(8, {.delay = 75ms, .loss_pct = 5});
}

TEST(BusyGames, AreFollowedFromAfarThroughMuchLoss) {
  expect_to_keep_up(8, {.delay = 150ms, .jitter = 20ms, .loss_pct = 10});
}

TEST(BusyGames, EvenTheBusiestIsFollowedThroughLoss) {
  expect_to_keep_up(TW_EVENTS_PER_TICK_MAX, {.delay = 75ms, .loss_pct = 5});
}

TEST(BusyGames, EvenTheBusiestIsFollowedFromAfar) {
  const QuirkyGame game({.events_per_tick = TW_EVENTS_PER_TICK_MAX, .event_bytes = TW_EVENT_BYTES_MAX});
  Layout layout = region();
  layout.rules.tick_rate = TW_TICK_RATE_MAX;
  Story story(layout);
  Onlookers crowd(story, story.play(wired(1)), {}, {.delay = 200ms});
  const Onlookers::One& one = crowd.add(crowd.ticket());
  story.run_for(3s);
  const std::uint32_t gaps_for_coming_late = one.gaps;
  story.run_for(16s);
  EXPECT_GT(one.states, 300U);
  EXPECT_EQ(one.gaps, gaps_for_coming_late);
}

TEST(BusyGames, AreFollowedOnALineWithLittleRoom) {
  expect_to_keep_up(4, {.delay = 40ms, .down_kbit_s = 1500});
}

TEST(BusyGames, AreFollowedOnAPathThatCarriesOnlySmallDatagrams) {
  expect_to_keep_up(8, {.delay = 40ms, .mtu = 576});
}

}  // namespace
}  // namespace tw::sim
