// A delayed show lives in the memory of the relays that had the match's seats, and their drains allow for it.
#include "lab/sim/onlooker.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

class DelayedShow : public testing::Test {
 protected:
  static Layout with_a_far_site() {
    Layout layout = region();
    layout.sites.push_back({{90, 0}});
    return layout;
  }

  DelayedShow() {
    EXPECT_TRUE(story.run_until([&] { return one.states > 10; }, 30s));
  }

  /// Returns how long the drain took.
  Duration restart(RelayId relay) {
    Machine& machine = *story.machines[node_of(relay)];
    const Instant began = story.timeline.now();
    fault::drain(story, node_of(relay), 100ms);
    EXPECT_TRUE(story.run_until([&] { return !machine.is_running(); }, 40s));
    const Duration took = story.timeline.now() - began;
    story.run_for(1s);
    return took;
  }

  void expect_the_whole_show(std::uint32_t gaps_before) {
    EXPECT_TRUE(story.run_until([&] { return one.closed.has_value(); }, 40s));
    EXPECT_TRUE(one.saw_final);
    EXPECT_EQ(one.gaps, gaps_before);
    EXPECT_LT(to_ms(one.longest_wait), 2000);
    story.conclude();
  }

  QuirkyGame game{{.events_per_tick = 1}};
  Story story{with_a_far_site()};
  Fixture& match = story.play(wired(1));
  Onlookers crowd{story, match, {88, 0}};
  Onlookers::One& one = crowd.add(crowd.ticket(20));
  std::vector<RelayId> seats = match.roll().newest().seats;
};

TEST_F(DelayedShow, OutlastsARollingRestartAfterTheMatch) {
  const std::uint32_t gaps = one.gaps;
  match.end();
  story.run_for(1s);
  EXPECT_LT(to_ms(restart(seats[0])), 3000);
  EXPECT_LT(to_ms(restart(seats[1])), 3000);
  restart(seats[2]);
  expect_the_whole_show(gaps);
}

TEST_F(DelayedShow, OutlastsARollingRestartDuringTheMatch) {
  const std::uint32_t gaps = one.gaps;
  for (const RelayId seat : seats) restart(seat);
  match.end();
  expect_the_whole_show(gaps);
}

TEST_F(DelayedShow, OutlastsDrainsOfAllItsKeepersAtOnce) {
  const std::uint32_t gaps = one.gaps;
  match.end();
  story.run_for(1s);
  for (const RelayId seat : seats) story.machines[node_of(seat)]->drain();
  expect_the_whole_show(gaps);
}

TEST_F(DelayedShow, HoldsNoDrainOnceNobodyWatches) {
  match.end();
  story.run_for(1s);
  restart(seats[0]);
  restart(seats[1]);
  one.frozen = true;
  EXPECT_LT(to_ms(restart(seats[2])), 9000);
}

}  // namespace
}  // namespace tw::sim
