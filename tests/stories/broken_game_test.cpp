// A game that breaks ends its match on a history that has all that was acknowledged. Concluding a story
// checks that no acknowledged input or command is past the final tick, and that the states shown hold just
// those.
#include "lab/sim/onlooker.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

/// The idle player keeps the seal a whole window behind the head.
MatchPlan with_an_idle_player() {
  MatchPlan plan = wired(3);
  plan.entrants[2].habits.idle_share = 1;
  return plan;
}

void expect_the_whole_end(Story& story, Fixture& match) {
  EXPECT_TRUE(story.run_until([&] { return match.is_settled(); }, 10s));
  story.conclude();
  EXPECT_EQ(match.result().value().reason, EndReason::kGameFault);
  for (const auto& player : match.players) {
    EXPECT_EQ(player->experience().gaps, 0U);
    EXPECT_EQ(player->experience().game_events, match.result().value().final_tick.value);
  }
}

TEST(BrokenGame, EndsJustBeforeTheStepThatFailedAndShowsThatState) {
  const QuirkyGame game({.events_per_tick = 1});
  Story story;
  MatchPlan plan = with_an_idle_player();
  plan.fails_at = 200;
  Fixture& match = story.play(plan);
  Onlookers crowd(story, match, {});
  const Onlookers::One& spectator = crowd.add(crowd.ticket());
  expect_the_whole_end(story, match);
  EXPECT_EQ(match.result().value().final_tick, Tick{199});
  for (const auto& player : match.players) EXPECT_TRUE(player->experience().saw_final);
  EXPECT_EQ(spectator.tick, Tick{199});
}

TEST(BrokenGame, RefusesALateInputThatBreaksItAndKeepsTheTicksThatWereShown) {
  for (std::uint32_t seq = 150; seq < 154; ++seq) {
    for (const Duration late_by : {10ms, 110ms}) {
      const QuirkyGame game({.events_per_tick = 1, .poison = {{1, seq}}});
      Story story;
      MatchPlan plan = with_an_idle_player();
      plan.entrants[1].habits.late_by = late_by;
      Fixture& match = story.play(plan);
      story.game_trusted = false;
      expect_the_whole_end(story, match);
      for (const auto& player : match.players) EXPECT_TRUE(player->experience().saw_final);
    }
  }
}

TEST(BrokenGame, F910KeepsThemThoughItsNextProcessIsSlowToStartOrCannot) {
  const QuirkyGame game({.events_per_tick = 1, .poison = {{1, 150}}});
  for (const Duration start : {Duration{200ms}, Duration{700ms}, kForGood}) {
    SCOPED_TRACE(to_ms(start));
    Story story;
    MatchPlan plan = with_an_idle_player();
    plan.entrants[1].habits.late_by = 110ms;
    Fixture& match = story.play(plan);
    story.game_trusted = false;
    GameProcesses& processes = story.machines[match.authority()]->game_processes;
    processes.on_conviction = [&] {
      if (processes.deaths++ > 0) return;
      (start == kForGood ? processes.cannot_start : processes.are_starting) = true;
      story.begin_fault("no process starts", std::min<Duration>(start, 2s),
                        [&] { processes.are_starting = false; });
    };
    expect_the_whole_end(story, match);
    EXPECT_GT(processes.deaths, 0);
    for (const auto& player : match.players) EXPECT_TRUE(player->experience().saw_final);
  }
}

TEST(BrokenGame, KeepsWhatWasAcknowledgedThoughASuccessorIsTheOneToStepTheBadInput) {
  const QuirkyGame game({.events_per_tick = 1, .poison = {{1, 150}}});
  for (Duration after = 0ms; after < 80ms; after += 8ms) {
    SCOPED_TRACE(to_ms(after));
    Story story;
    MatchPlan plan = with_an_idle_player();
    plan.entrants[1].habits.late_by = 110ms;
    Fixture& match = story.play(plan);
    story.game_trusted = false;
    ASSERT_TRUE(story.run_until([&] { return match.players[1]->experience().verdicts >= 145; }, 5s));
    story.run_for(after);
    fault::crash(story, match.authority(), kForGood);
    EXPECT_TRUE(story.run_until([&] { return match.is_settled(); }, 10s));
    story.conclude();
  }
}

TEST(BrokenGame, StillGivesItsEventsAndVerdictsWhenItIsTheViewThatFails) {
  const QuirkyGame game({.events_per_tick = 1, .view_fails_from = 200});
  Story story;
  Fixture& match = story.play(with_an_idle_player());
  story.game_trusted = false;
  expect_the_whole_end(story, match);
}

TEST(BrokenGame, ThatDivergesAndLosesItsAuthorityEndsAfterEveryAcknowledgedInput) {
  Story story;
  MatchPlan plan = wired(2);
  plan.entrants[1].habits.late_by = 120ms;
  Fixture& match = story.play(plan);
  fault::diverge(story);
  story.run_for(1500ms);
  fault::crash(story, match.authority(), kForGood);
  EXPECT_TRUE(story.run_until([&] { return match.is_settled(); }, 30s));
  story.conclude();
  EXPECT_EQ(match.result().value().reason, EndReason::kNondeterministic);
}

TEST(BrokenGame, AcknowledgesNoCommandThatItDoesNotStep) {
  for (Duration before = 0ms; before < 100ms; before += 10ms) {
    Story story;
    MatchPlan plan = wired(1);
    plan.entrants[0].habits.late_by = -80ms;
    plan.fails_at = 200;
    Fixture& match = story.play(plan);
    ASSERT_TRUE(story.run_until([&] { return match.players[0]->experience().frames >= 185; }, 5s));
    story.run_for(before);
    for (int count = 0; count < 4; ++count) match.players[0]->command(bytes_of("go"));
    story.run_for(1s);
    story.conclude();
  }
}

}  // namespace
}  // namespace tw::sim
