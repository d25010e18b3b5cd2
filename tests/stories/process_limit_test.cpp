// Relays that can have only so many processes for their games, or for a while none.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

TEST(ProcessLimit, F707StandbysThatCannotStartAProcessKeepTheirVotes) {
  // The longest leaves more records to step than one job takes.
  for (const Duration outage : {400ms, 3000ms, 30000ms}) {
    SCOPED_TRACE(to_ms(outage));
    Layout layout = region();
    layout.sites.resize(3);
    Story story(layout);
    Fixture& match = story.play(wired(3));
    const Node first = match.authority();
    for (const auto& machine : story.machines)
      machine->game_processes.cannot_start = machine->node() != first;
    story.run_for(outage);
    fault::crash(story, first, kForGood);
    story.run_for(400ms);
    for (const auto& machine : story.machines) machine->game_processes.cannot_start = false;
    EXPECT_LE(story.during(2s, *match.players[0]).longest_gap, 1s);
    story.conclude();
    EXPECT_FALSE(game_broke(match.result().value().reason));
    EXPECT_FALSE(match.result().value().diverged);
  }
}

TEST(ProcessLimit, F707EitherStandbyTakesOverWithTheVoteOfOneThatCannotStartAProcess) {
  for (const std::size_t rank : {1, 2}) {
    SCOPED_TRACE(rank);
    Stage stage(prop_region({}, 3));
    const MatchId match = stage.open(stage.lobby(2));
    stage.machines[stage.seat(match, rank)]->game_processes.cannot_start = true;
    stage.run_for(2s);
    fault::crash(stage, stage.seat(match, 0), kForGood);
    EXPECT_LE(stage.longest_wait_ms(3s), 1000);
  }
}

/// Matches are asked for at the first relay.
class OneRelaysProcessLimit : public testing::TestWithParam<Node> {};
INSTANTIATE_TEST_SUITE_P(At, OneRelaysProcessLimit, testing::Values(0, 2));

TEST_P(OneRelaysProcessLimit, F707MakesTheMeshSaySoUntilMatchesEnd) {
  Build build;
  build.processes = 1;
  Layout layout = prop_region({.tick_rate = 20}, 3);
  const std::shared_ptr<const Game> sharing = layout.game;
  layout.game = std::make_shared<const Game>(sharing->table(), sharing->version(), &build);
  Stage stage(layout);
  stage.machines[GetParam()]->game_processes.for_seats = 12;
  fault::crash(stage, GetParam(), 100ms);
  stage.run_for(5s);

  std::vector<MatchId> created;
  Reply reply = stage.ask(0, stage.lobby(1));
  for (; created.size() <= 12 && std::holds_alternative<reply::Created>(reply);
       reply = stage.ask(0, stage.lobby(1)))
    created.push_back(std::get<reply::Created>(reply).match);
  ASSERT_TRUE(std::holds_alternative<reply::Full>(reply));
  EXPECT_EQ(std::get<reply::Full>(reply).shortage, Shortage::kProcesses);
  EXPECT_GE(created.size(), 9U);

  for (const MatchId& match : created) {
    EXPECT_EQ(stage.roll(match).newest().seats.size(), 3U);
    ASSERT_TRUE(stage.saves(0, match));
  }
  stage.run_for(35s);  // Seats may stay that long for their players.
  EXPECT_TRUE(std::holds_alternative<reply::Created>(stage.ask(0, stage.lobby(1))));
}

}  // namespace
}  // namespace tw::sim
