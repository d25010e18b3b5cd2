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

TEST_OVER_SEEDS(Overload, SlowsFramesButNoVerdictAndEndsWhenItsCauseEnds) {
  Story story;
  for (int count = 0; count < 15; ++count) story.host(pinned(2));
  const Player& player = *story.play(pinned(2)).players[0];

  story.machines[0]->work_per_reading = 400us;
  story.run_for(1s);
  EXPECT_GT(slowed_matches(story), 0U);
  const Player::Experience strained = story.during(2s, player);
  EXPECT_GE(strained.on_tick, 2 * story.layout.rules.tick_rate - 15);
  MISSES_AT_MOST(2) EXPECT_GE(strained.on_tick, 2 * story.layout.rules.tick_rate - 6);
  EXPECT_EQ(strained.on_tick, strained.verdicts);

  story.machines[0]->work_per_reading = {};
  story.run_for(1s);
  EXPECT_EQ(slowed_matches(story), 0U);
  story.expect_smooth_play(player);
  EXPECT_EQ(story.tally.takeovers, 0);
  story.conclude();
}

/// Keeps the shard at "a" this much busier, evenly, with the datagrams of other matches, which take `each` to
/// read.
void add_reading(Story& story, double share, Duration span, Duration each) {
  Machine& machine = *story.machines[0];
  machine.starvation.per_datagram = each;
  const Datagram work{.to = machine.relay().address.plus_ports(1)};
  const auto gap = std::chrono::duration_cast<Duration>(each / share);
  for (Duration wait{}; wait < span; wait += gap)
    story.timeline.after(wait, [&machine, work] { machine.arrive(work); });
}

TEST(Overload, AShardThatFillsUpSlowsNothingWhileItIsPunctual) {
  Story story;
  story.play(pinned(2));
  std::vector<report::Load> loads;
  story.on_report = [&](Node relay, const Report& report) {
    if (const auto* load = std::get_if<report::Load>(&report); load != nullptr && relay == 0)
      loads.push_back(*load);
  };
  for (int percent = 84; percent < 96; ++percent) {
    add_reading(story, percent / 100.0, 500ms, 10us);
    story.run_for(500ms);
  }
  story.on_report = nullptr;
  const auto slowed = std::ranges::find_if(loads, [](const report::Load& load) { return load.slowed > 0; });
  ASSERT_NE(slowed, loads.end());
  EXPECT_GT(std::prev(slowed)->counters.late_ticks, 0U) << "at " << std::prev(slowed)->busy;
  story.conclude();
}

TEST(Overload, ASpikeDoesNotLeaveABusyShardSlowed) {
  Story story;
  const Player& player = *story.play(pinned(2)).players[0];
  add_reading(story, 0.81, 4s, 50us);
  add_reading(story, 0.2, 1s, 50us);
  story.run_for(700ms);
  EXPECT_EQ(slowed_matches(story), 1U);
  story.run_for(1s);
  story.expect_smooth_play(player);
  EXPECT_GT(story.loads().at(0).busy, 0.81);
  story.conclude();
}

TEST_OVER_SEEDS(Overload, F1590NorOneThatIsNearlyFull) {
  Story story;
  const Player& player = *story.play(pinned(2)).players[0];
  add_reading(story, 0.89, 5s, 10us);
  add_reading(story, 0.12, 1s, 10us);
  story.run_for(700ms);
  MISSES_AT_MOST(12) EXPECT_EQ(slowed_matches(story), 1U);
  story.run_for(1500ms);
  EXPECT_GE(story.during(1s, player).frames, story.layout.rules.tick_rate - 3);
  EXPECT_EQ(slowed_matches(story), 0U);
  EXPECT_GT(story.loads().at(0).busy, 0.9);
  story.conclude();
}

/// Matches at "a" that take all of its shard's time when a datagram takes 40 us to read.
std::size_t fill(Story& story) {
  constexpr std::size_t kMatches = 16;
  for (std::size_t count = 1; count < kMatches; ++count) story.host(pinned(6));
  story.play(pinned(6));
  return kMatches;
}

void starve_all(Story& story, Starvation starvation, Duration span) {
  for (const auto& machine : story.machines) fault::starve(story, machine->node(), starvation, span);
}

Duration longest_gap(const Story& story) {
  Duration longest{};
  for (const auto& match : story.fixtures) {
    for (const auto& player : match->players) longest = std::max(longest, player->experience().longest_gap);
  }
  return longest;
}

TEST(Overload, TwiceTheWorkThatFitsCostsFramesButNoTakeover) {
  Story story;
  fill(story);
  const Player& player = *story.fixtures[0]->players[0];
  starve_all(story, {.per_datagram = 80us}, 3s);
  EXPECT_GE(story.during(3s, player).on_tick, 3 * story.layout.rules.tick_rate * 9 / 10);
  story.run_for(1s);
  story.expect_smooth_play(player);
  EXPECT_EQ(story.tally.takeovers + story.tally.handoffs, 0);
  story.conclude();
}

TEST_OVER_SEEDS(Overload, ThreadsThatWaitForACoreAreNotTakenForDead) {
  Story story;
  fill(story);
  starve_all(story, {.per_datagram = 40us, .wait_for_core = 15ms}, 1s);
  story.run_for(1s);
  starve_all(story, {.per_datagram = 40us, .wait_for_core = 50ms}, 3s);
  story.run_for(4s);
  story.expect_smooth_play(*story.fixtures[0]->players[0]);
  EXPECT_EQ(story.tally.takeovers, 0);
  EXPECT_LT(longest_gap(story), 2s);
  MISSES_AT_MOST(2) EXPECT_LT(longest_gap(story), Watchdog::kResumeMax);
  story.conclude();
}

TEST_OVER_SEEDS(Overload, ATakeoverDoesNotToppleItsHeirs) {
  Story story;
  const std::size_t matches = fill(story);
  for (Node heir = 1; heir < static_cast<Node>(story.machines.size()); ++heir)
    fault::starve(story, heir, {.per_datagram = 150us}, 4s);
  fault::crash(story, 0, kForGood);
  story.run_for(5s);
  story.expect_smooth_play(*story.fixtures[0]->players[0]);
  EXPECT_EQ(story.tally.takeovers, matches);
  EXPECT_LT(longest_gap(story), 2s);
  KNOWN_BUG_ON_SOME_SEED("F1692") EXPECT_LT(longest_gap(story), Watchdog::kResumeMax);
  MISSES_AT_MOST(2) EXPECT_LT(longest_gap(story), Watchdog::kResumeMax);
  story.conclude();
}

TEST_OVER_SEEDS(Overload, StandbysThatAllStallCostTheStallAndNoElection) {
  Story story;
  const Player& player = *story.play(pinned(2)).players[0];
  for (Node standby = 1; standby < static_cast<Node>(story.machines.size()); ++standby)
    fault::pause(story, standby, 600ms);
  story.run_for(1500ms);
  story.expect_smooth_play(player);
  EXPECT_EQ(story.tally.takeovers, 0);
  EXPECT_LT(longest_gap(story), 700ms);
  const ShardCounters counters = story.loads().at(0).counters;
  // It may blame its own line and hand off. Its ticks are then the successor's.
  MISSES_AT_MOST(5) EXPECT_EQ(story.tally.handoffs, 0);
  if (story.tally.handoffs == 0) {
    EXPECT_GE(counters.late_ticks + counters.gated_ticks, 24U) << "The stall, less a lease, is owned up to";
  }
  story.conclude();
}

TEST(Overload, TwoSeatsThatStallInTurnCostOnlyTheirStalls) {
  Layout layout = region();
  layout.sites.resize(3);
  Story story(layout);
  const Player& player = *story.play(pinned(2)).players[0];
  fault::drain(story, 2, kForGood);
  story.run_for(3s);
  for (int turn = 0; turn < 8; ++turn) {
    fault::pause(story, static_cast<Node>(turn % 2), 280ms);
    story.run_for(330ms);
  }
  story.run_for(1s);
  story.expect_smooth_play(player);
  EXPECT_EQ(story.tally.takeovers, 0);
  EXPECT_LT(longest_gap(story), 700ms);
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
  // Verdicts come a whole stride at a time, so one second can hold several fewer than its ticks.
  const Player::Experience slowed = story.during(2s, *large.players[0]);
  EXPECT_LE(slowed.frames, 2 * layout.rules.tick_rate * 2 / 3);
  EXPECT_EQ(slowed.on_tick, slowed.verdicts);
  EXPECT_GE(slowed.on_tick, 2 * (layout.rules.tick_rate - 3));
  story.conclude();
}

}  // namespace
}  // namespace tw::sim
