// What becomes of a match whose game is not deterministic.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

TEST(Divergence, InTheLastTicksIsMarkedInTheResult) {
  std::vector<std::uint64_t> unmarked;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Story story(region(), seed);
    Fixture& match = story.play(wired(2));
    fault::diverge(story);
    match.end();
    ASSERT_TRUE(story.run_until([&] { return match.result().has_value(); }, 5s));
    if (!match.result()->diverged) unmarked.push_back(seed);
    story.conclude();
  }
  EXPECT_THAT(unmarked, testing::IsEmpty());
}

TEST(Divergence, AMatchOutlivesTheProcessesThatRunItsGame) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    Story story(region(), seed);
    Fixture& match = story.play(wired(2));
    fault::diverge(story);
    story.run_for(1s);
    for (int round = 0; round < 5; ++round) {
      for (const auto& machine : story.machines) fault::kill_games(story, machine->node(), 20ms);
      EXPECT_LE(story.during(story.dice.between(300ms, 700ms), *match.players[0]).longest_gap, 100ms);
    }
    match.end();
    ASSERT_TRUE(story.run_until([&] { return match.result().has_value(); }, 5s));
    EXPECT_EQ(match.result()->reason, EndReason::kEndedByBackend);
    EXPECT_TRUE(match.result()->diverged);
    story.conclude();
  }
}

TEST(Divergence, AMatchOutlivesTheDrainOfOneAuthorityAfterAnother) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Stage stage(region(), seed);
    const MatchId match = stage.open(stage.lobby(2));
    fault::diverge(stage);
    stage.run_for(2s + seed * 97ms);
    for (int round = 0; round < 2; ++round) {
      Machine& leaver = *stage.machines[stage.seat(match, 0)];
      leaver.drain();
      EXPECT_LT(stage.longest_wait_ms(5s), 1000);
      EXPECT_FALSE(leaver.is_running());
    }
    stage.heal();
  }
}

TEST(Divergence, ADrainWithNobodyToPassTheStateToLetsPlayGoOn) {
  Stage stage(region());
  const MatchId match = stage.open(stage.lobby(1));
  fault::diverge(stage);
  stage.run_for(2s);
  Machine& authority = *stage.machines[stage.seat(match, 0)];
  for (const auto& machine : stage.machines) {
    if (machine.get() != &authority) machine->drain();
  }
  stage.run_for(100ms);
  authority.drain();
  EXPECT_LT(stage.longest_wait_ms(15s), 1000);
  stage.heal();
}

bool is_saved_though_its_authority_falls_silent_and_another_seat_dies(std::size_t sites) {
  Layout layout = region();
  layout.sites.resize(sites);
  Stage stage(layout);
  const MatchId match = stage.open(stage.lobby(1));
  fault::diverge(stage);
  stage.run_for(2s);
  const Node survivor = stage.seat(match, 1);
  for (const Node victim : {stage.seat(match, 0), stage.seat(match, 2)}) {
    fault::crash(stage, victim, kForGood);
    stage.run_for(2s);
  }
  const bool saved = stage.saves(survivor, match, 30s);
  stage.heal();
  return saved;
}

TEST(Divergence, AMatchGetsAResultThoughItsAuthorityFallsSilentAndAnotherSeatDiesTwoSecondsLater) {
  EXPECT_TRUE(is_saved_though_its_authority_falls_silent_and_another_seat_dies(5));
}

TEST(Divergence, AMatchGetsThatResultWithOnlyOneSiteToSpareToo) {
  EXPECT_TRUE(is_saved_though_its_authority_falls_silent_and_another_seat_dies(4));
}

}  // namespace
}  // namespace tw::sim
