// A seat that missed its dismissal, and whose fellows have all gone, so that none can repeat it.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

constexpr Duration kCut = 20s;

Machine& cut_off_a_standby(Story& story, const Fixture& match) {
  const Node standby = node_of(match.roll().newest().seats.at(2));
  fault::isolate(story, standby, kCut);
  story.run_for(2s);
  return *story.machines[standby];
}

void expect_a_quick_drain(Story& story, Machine& relay) {
  ASSERT_EQ(story.loads().at(relay.node()).standing_by, 1);
  relay.drain();
  EXPECT_TRUE(story.run_until([&] { return !relay.is_running(); }, 5s));
}

TEST(ALeftOverSeat, OfASavedMatchHoldsUpNoDrain) {
  Story story;
  Fixture& match = story.play(wired(1));
  Machine& relay = cut_off_a_standby(story, match);
  match.end();
  story.run_for(kCut - 3s);  // The drain begins while it is still cut off.
  ASSERT_TRUE(match.result());
  expect_a_quick_drain(story, relay);
}

TEST(ALeftOverSeat, OfASavedMatchGoesWithoutADrainWhileTheHomesCanStillSaySo) {
  Story story;
  Fixture& match = story.play(wired(1));
  const Machine& relay = cut_off_a_standby(story, match);
  match.end();
  story.run_for(kCut + 5s);
  ASSERT_TRUE(match.result());
  EXPECT_EQ(story.loads().at(relay.node()).standing_by, 0);
}

TEST(ALeftOverSeat, WhoseFellowsDiedTogetherHoldsUpNoDrain) {
  Layout wider = region();
  for (const double x : {20.0, 30.0, 40.0}) wider.sites.push_back({{x, 0}});
  for (const Layout& layout : {region(), wider}) {
    for (std::uint64_t seed = 1; seed <= 4; ++seed) {
      Story story(layout, seed);
      const std::vector<RelayId> seats = story.play(wired(1)).roll().newest().seats;
      for (const RelayId fellow : {seats[0], seats[1]}) fault::crash(story, node_of(fellow), 1s);
      story.run_for(kCut);
      expect_a_quick_drain(story, *story.machines[node_of(seats[2])]);
    }
  }
}

TEST(ALeftOverSeat, WhoseFellowsRestartedJustAfterTheBirthHoldsUpNoDrain) {
  for (std::size_t survivor = 0; survivor < 3; ++survivor) {
    Story story;
    Fixture& match = story.host(wired(1));
    ASSERT_TRUE(story.run_until([&] { return match.is_created(); }, 5s));
    const std::vector<RelayId> seats = match.roll().newest().seats;
    for (const RelayId fellow : seats) {
      if (fellow != seats[survivor]) fault::crash(story, node_of(fellow), 200ms);
    }
    story.run_for(kCut + 3s);
    expect_a_quick_drain(story, *story.machines[node_of(seats[survivor])]);
  }
}

TEST(ALeftOverSeat, WhoseFounderRestartedInMidBirthHoldsUpNoDrain) {
  int left_over = 0;
  for (Duration delay = 0ms; delay < 60ms; delay += 4ms) {
    Story story;
    MatchPlan plan = wired(1);
    plan.pin = "a";
    story.host(plan);
    story.run_for(delay);
    fault::crash(story, 0, 200ms);
    story.run_for(1s);
    story.fixtures[0]->end();
    story.run_for(kCut + 10s);
    for (const auto& machine : story.machines) {
      if (story.loads().at(machine->node()).standing_by == 0) continue;
      ++left_over;
      expect_a_quick_drain(story, *machine);
      break;
    }
  }
  EXPECT_GT(left_over, 0);
}

TEST(ALeftOverSeat, OfAMatchThatPlaysOnWithoutItHoldsUpNoDrain) {
  Story story;
  Fixture& match = story.play(wired(1));
  const std::vector<RelayId> seats = match.roll().newest().seats;
  Machine& relay = cut_off_a_standby(story, match);
  for (const RelayId fellow : {seats[0], seats[1]}) {
    fault::crash(story, node_of(fellow), 100ms);
    story.run_for(4s);
  }
  story.run_for(kCut - 11s);
  expect_a_quick_drain(story, relay);
  story.expect_smooth_play(*match.players[0]);
}

}  // namespace
}  // namespace tw::sim
