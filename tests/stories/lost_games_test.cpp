// The processes that run a relay's games die, are slow to start again, or cannot start at all.
#include "lab/sim/onlooker.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

MatchPlan with_rewinds() {
  MatchPlan plan = wired(3);
  plan.entrants[1].habits.late_by = 70ms;
  return plan;
}

void expect_an_ordinary_end(Story& story, Fixture& match) {
  story.conclude();
  EXPECT_FALSE(game_broke(match.result().value().reason));
  EXPECT_FALSE(match.result().value().diverged);
  EXPECT_FALSE(match.result().value().doubtful);
}

TEST(LostGames, AreRestoredOnEverySeatWithNoChangeOfAuthority) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    Layout layout = region();
    layout.rules.marks_writes = seed % 2 == 0;
    Story story(layout, seed);
    Fixture& match = story.play(with_rewinds());
    Onlookers crowd(story, match, {});
    const Onlookers::One& spectator = crowd.add(crowd.ticket());
    for (int round = 0; round < 10; ++round) {
      for (const auto& machine : story.machines) fault::kill_games(story, machine->node(), 20ms);
      const Player::Experience seen = story.during(story.dice.between(300ms, 700ms), *match.players[0]);
      EXPECT_GT(seen.verdicts, 10U);
      EXPECT_EQ(seen.on_tick, seen.verdicts);
      EXPECT_LE(seen.longest_gap, 100ms);
    }
    EXPECT_EQ(story.tally.takeovers + story.tally.handoffs, 0);
    expect_an_ordinary_end(story, match);
    EXPECT_TRUE(match.result().value().checked);
    EXPECT_EQ(spectator.tick, match.result().value().final_tick);
  }
}

TEST(LostGames, FindWhatTheyHidInTheirProcessesEvenIfEverySeatLosesItsOwn) {
  const QuirkyGame lazy({.fills_table_at = 100, .hides_table = true});
  Story story;
  Fixture& match = story.play(with_rewinds());
  story.run_for(5s);
  for (const auto& machine : story.machines) fault::kill_games(story, machine->node(), 20ms);
  story.run_for(1s);
  expect_an_ordinary_end(story, match);
  EXPECT_TRUE(match.result().value().checked);
}

TEST(LostGames, F355AreDoubtfulIfASuccessorWasGivenItsState) {
  const QuirkyGame lazy({.fills_table_at = 300, .hides_table = true});
  World world(region(), 1, nullptr);  // A Story would fail on its auditor's findings.
  world.run_for(1s);
  Fixture& match = world.host(with_rewinds());
  world.run_for(2s);
  const Node first = match.authority();
  for (const auto& machine : world.machines) {
    if (machine->node() != first) fault::crowd(world, machine->node(), 10s);
  }
  world.run_for(10s);
  ASSERT_EQ(match.authority(), first);
  ASSERT_THAT(world.failures.lines(), testing::IsEmpty());
  fault::crash(world, first, kForGood);
  world.run_for(2s);
  world.conclude();
  EXPECT_TRUE(match.result().value().doubtful);
  EXPECT_FALSE(match.result().value().checked);
}

TEST(LostGames, F355AreNotDoubtfulIfTheSuccessorSteppedEveryTickOrTheyHideNothing) {
  for (const bool hides : {false, true}) {
    const QuirkyGame lazy({.fills_table_at = hides ? 0U : 100U, .hides_table = hides});
    Story story;
    Fixture& match = story.play(with_rewinds());
    const Node first = match.authority();
    for (const auto& machine : story.machines) {
      if (!hides && machine->node() != first) fault::crowd(story, machine->node(), 10s);
    }
    story.run_for(10s);
    fault::crash(story, first, kForGood);
    story.run_for(2s);
    expect_an_ordinary_end(story, match);
  }
}

TEST_OVER_SEEDS(LostGames, WithALongPastToStepGiveWayOnlyToASeatThatLivedThroughIt) {
  const QuirkyGame hiding({.hides_table = true});
  for (const bool are_crowded : {false, true}) {
    Story story;
    Fixture& match = story.play(with_rewinds());
    const Node first = match.authority();
    for (const auto& machine : story.machines) {
      if (are_crowded && machine->node() != first) fault::crowd(story, machine->node(), 10s);
    }
    story.run_for(7s);
    fault::kill_games(story, first, 300ms);
    const auto gap = story.during(2500ms, *match.players[0]).longest_gap;
    EXPECT_LE(gap, are_crowded ? 500ms : 350ms);
    MISSES_AT_MOST(3) EXPECT_LE(gap, are_crowded ? 400ms : 250ms);
    EXPECT_EQ(story.tally.handoffs, are_crowded ? 0 : 1);
    story.conclude();
    EXPECT_FALSE(game_broke(match.result().value().reason));
  }
}

TEST(LostGames, WithALongPastDoNotGiveWayToASeatThatHasLostItsOwn) {
  const QuirkyGame hiding({.hides_table = true});
  Story story;
  Fixture& match = story.play(with_rewinds());
  story.run_for(12s);
  for (const auto& machine : story.machines) {
    if (machine->node() != match.authority()) fault::kill_games(story, machine->node(), 20ms);
  }
  story.run_for(1s);
  fault::kill_games(story, match.authority(), 300ms);
  story.run_for(1s);
  EXPECT_EQ(story.tally.handoffs, 0);
  expect_an_ordinary_end(story, match);
}

TEST(LostGames, WithALongPastCostAStandbyNoSeatThoughItWasAmidABatch) {
  const QuirkyGame hiding({.hides_table = true});
  Story story;
  Fixture& match = story.play(with_rewinds());
  story.run_for(7s);
  for (const auto& machine : story.machines)
    machine->game_processes.cannot_start = machine->node() != match.authority();
  story.run_for(400ms);
  fault::crash(story, match.authority(), kForGood);
  for (const auto& machine : story.machines) machine->game_processes.cannot_start = false;
  EXPECT_LE(story.during(2s, *match.players[0]).longest_gap, 1s);
  expect_an_ordinary_end(story, match);
}

TEST(LostGames, ThatAreSlowToStartAgainHoldBackNoInputFromItsTick) {
  Story story;
  Fixture& match = story.play(with_rewinds());
  fault::kill_games(story, match.authority(), 300ms);
  const Player::Experience seen = story.during(2s, *match.players[0]);
  EXPECT_GE(seen.longest_gap, 300ms);
  EXPECT_EQ(seen.on_tick, seen.verdicts);
  EXPECT_EQ(story.tally.takeovers, 0);
  story.expect_smooth_play(*match.players[0]);
  expect_an_ordinary_end(story, match);
}

/// The step that it waited for might hang.
TEST(LostGames, AreRestoredAndCaughtUpWithoutTheThreadWaiting) {
  Story story;
  Fixture& match = story.play(with_rewinds());
  GameProcesses& processes = story.machines[match.authority()]->game_processes;
  processes.waits = 0;
  fault::kill_games(story, match.authority(), 100ms);
  story.run_for(300ms);
  processes.are_slow = true;
  story.run_for(100ms);
  processes.are_slow = false;
  story.run_for(500ms);
  EXPECT_LE(processes.waits, 1) << "One a second fetches the state for snapshots.";
  story.expect_smooth_play(*match.players[0]);
  expect_an_ordinary_end(story, match);
}

TEST(LostGames, DelayButDoNotSpoilABirthAFirstViewOrAnOutcome) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    Story story(region(), seed);
    for (Duration at{}; at < 8s; at += story.dice.between(100ms, 140ms)) {
      story.timeline.after(at, [&story] {
        for (const auto& machine : story.machines) fault::kill_games(story, machine->node(), 60ms);
      });
    }
    Fixture& match = story.play(with_rewinds());
    expect_an_ordinary_end(story, match);
    EXPECT_TRUE(match.result().value().checked);
    for (const auto& player : match.players) EXPECT_TRUE(player->experience().saw_final);
  }
}

TEST(LostGames, ThatTakeLongToLoadAgainCostATakeoverOnlyTime) {
  for (const Duration loading : {100ms, 700ms, 3000ms}) {
    SCOPED_TRACE(to_ms(loading));
    Story story;
    Fixture& match = story.play(with_rewinds());
    for (const auto& machine : story.machines) {
      GameProcesses& processes = machine->game_processes;
      ++processes.deaths;
      processes.are_starting = true;
      story.begin_fault("a module loads again", loading, [&processes] { processes.are_starting = false; });
    }
    fault::crash(story, match.authority(), kForGood);
    EXPECT_LE(story.during(loading + 2s, *match.players[0]).longest_gap, loading + 500ms);
    story.expect_smooth_play(*match.players[0]);
    expect_an_ordinary_end(story, match);
  }
}

TEST(LostGames, ThatCannotStartAgainSendTheMatchToAnotherRelay) {
  Story story;
  Fixture& match = story.play(with_rewinds());
  const Node first = match.authority();
  story.machines[first]->game_processes.cannot_start = true;
  story.excuse_fault();
  EXPECT_LE(story.during(3s, *match.players[0]).longest_gap, 1s);
  EXPECT_NE(match.authority(), first);
  story.expect_smooth_play(*match.players[0]);
  expect_an_ordinary_end(story, match);
}

TEST(LostGames, DoNotHideAFaultOrMoveIt) {
  for (Duration before = 0ms; before < 200ms; before += 15ms) {
    Story story;
    MatchPlan plan = wired(2);
    plan.fails_at = 200;
    Fixture& match = story.play(plan);
    ASSERT_TRUE(story.run_until([&] { return match.players[0]->experience().frames >= 185; }, 5s));
    story.run_for(before);
    fault::kill_games(story, match.authority(), 40ms);
    EXPECT_TRUE(story.run_until([&] { return match.is_settled(); }, 10s));
    story.conclude();
    EXPECT_EQ(match.result().value().reason, EndReason::kGameFault);
    EXPECT_EQ(match.result().value().final_tick, Tick{199});
    for (const auto& player : match.players) EXPECT_TRUE(player->experience().saw_final);
  }
}

}  // namespace
}  // namespace tw::sim
