// A game with slow steps holds its thread for a step or two at a time, and no longer.
#include "game/module.h"
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

constexpr Duration kStep = 10us;

class SlowGame : public Stage {
 public:
  explicit SlowGame(const Layout& mesh_layout = prop_region({}, 3), std::uint64_t seed = 1)
      : Stage(mesh_layout, seed) {
    for (const auto& machine : machines) machine->step_cost = kStep;
  }

  void open_at(const std::string& site) {
    request::Create pinned = lobby(1);
    pinned.pin = site;
    open(pinned);
  }

  reply::Created create_slow(Duration step) {
    request::Create slow =
        lobby(2, {.slow_from = 60, .slow_until = 6000, .slowness = static_cast<std::uint32_t>(step / kStep)});
    slow.pin = "a";
    return create(slow);
  }
};

/// Admission would multiply it by the matches to come, which bring no more of it.
TEST(SlowGames, AreNotMadeSoByTheirThreadsHandOvers) {
  SlowGame stage;
  stage.open_at("a");
  stage.machines[0]->game_processes.hand_over = 1ms;
  stage.run_for(2s);
  const report::Load load = std::get<reply::Status>(stage.ask(0, request::Status{})).shards.at(0);
  EXPECT_GT(load.busy, 0.05);
  EXPECT_EQ(load.games.at(0).leading.size, report::GameLoad::size_of(1));
  EXPECT_LT(load.games.at(0).leading.time, 0.02);
}

TEST_OVER_SEEDS(SlowGames, RewindInPieces) {
  SlowGame stage;
  stage.open_at("a");
  const reply::Created slow = stage.create_slow(12ms);
  Guest late(stage, slow.tickets[0], {}, 130ms);
  const Guest prompt(stage, slow.tickets[1]);
  stage.run_for(900ms);
  late.submits = false;
  stage.run_for(2s);
  for (int round = 0; round < 5; ++round) {
    late.submits = true;
    const auto wait_ms = stage.longest_wait_ms(500ms);
    EXPECT_LT(wait_ms, 130);
    MISSES_AT_MOST(5) EXPECT_LT(wait_ms, 80);
    late.submits = false;
    stage.run_for(2s);
  }
  EXPECT_GT(late.applied, late.submitted / 2);
  EXPECT_LT(prompt.longest_wait(), 1s);
}

/// A late player sends a slow match back by most of a window, just as something else happens to it.
class SlowRewind : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* const site : {"a", "b", "c"}) stage_.open_at(site);
    slow_ = stage_.create_slow(12ms);
    late_.emplace(stage_, slow_.tickets[0], Visitor::Line{}, 130ms);
    prompt_.emplace(stage_, slow_.tickets[1]);
    stage_.run_for(900ms);
    late_->submits = false;
    stage_.run_for(2s);
    late_->submits = true;
  }

  SlowGame stage_;
  reply::Created slow_;
  std::optional<Guest> late_;
  std::optional<Guest> prompt_;
};

TEST_F(SlowRewind, IsInPiecesThoughItMeetsACommand) {
  int answered = 0;
  prompt_->on_event = [&](const tw_event& event) { answered += event.kind == TW_EVENT_COMMAND ? 1 : 0; };
  for (int round = 0; round < 8; ++round) {
    ASSERT_EQ(tw_client_command(prompt_->client(), "go", 2, nullptr), TW_SUBMITTED);
    EXPECT_LT(stage_.longest_wait_ms(310ms), 80);
  }
  late_->submits = false;
  stage_.run_for(2s);
  EXPECT_EQ(answered, 8);
}

TEST_F(SlowRewind, IsInPiecesThoughItMeetsTheEnd) {
  stage_.run_for(50ms);
  stage_.machines[0]->ask(request::End{slow_.match}, [](const Reply& /*reply*/) {});
  EXPECT_LT(stage_.longest_wait_ms(3s), 80);
  EXPECT_TRUE(stage_.saves(0, slow_.match));
  stage_.run_for(2s);
  EXPECT_TRUE(late_->saw_final && prompt_->saw_final);
}

TEST_OVER_SEEDS(SlowGames, AreSealedInPieces) {
  SlowGame stage;
  for (const char* const site : {"b", "c"}) stage.open_at(site);
  const reply::Created slow = stage.create_slow(12ms);
  Guest halting(stage, slow.tickets[0]);
  const Guest prompt(stage, slow.tickets[1]);
  stage.run_for(2s);
  for (int round = 0; round < 3; ++round) {
    halting.submits = false;
    stage.run_for(500ms);
    halting.submits = true;
    const auto wait_ms = stage.longest_wait_ms(1s);
    EXPECT_LT(wait_ms, 100);
    MISSES_AT_MOST(2) EXPECT_LT(wait_ms, 80);
  }
  EXPECT_LT(prompt.longest_wait(), 1s);
}

/// Each player has a view of its own, which from tick 60 on costs the script's `slowness`.
Layout with_slow_views() {
  Layout layout = prop_region({}, 3);
  tw_game table = layout.game->table();
  table.view_scope = TW_SCOPE_PLAYER;
  table.view = [](const void* state, tw_audience /*audience*/, void* out) {
    const Prop& prop = *static_cast<Prop*>(out) = *static_cast<const Prop*>(state);
    if (prop.tick >= 60) count_steps(prop.script.slowness - 1);
  };
  layout.game = adopt_game(table).game;
  return layout;
}

TEST(SlowGames, MakeTheirViewsInPieces) {
  SlowGame stage(with_slow_views());
  for (const char* const site : {"a", "b", "c"}) stage.open_at(site);
  const reply::Created slow = stage.create(stage.lobby(10, {.slowness = 25ms / kStep}));
  std::deque<Guest> players;
  for (const Ticket& ticket : slow.tickets) players.emplace_back(stage, ticket);
  EXPECT_LT(stage.longest_wait_ms(8s), 150);
  for (const Guest& neighbour : stage.guests) EXPECT_EQ(neighbour.epoch, 1U);
  for (const Guest& player : players) EXPECT_LT(to_ms(player.longest_wait()), 2000);

  ASSERT_TRUE(stage.saves(0, slow.match));
  stage.run_for(5s);
  for (const Guest& player : players) EXPECT_TRUE(player.saw_final);
}

TEST_OVER_SEEDS(SlowGames, MakeTheirSpectatorsViewsInPieces) {
  SlowGame stage(with_slow_views());
  const MatchId sound = stage.open(stage.lobby(1));
  for (const char* const site : {"a", "b", "c"}) stage.open_at(site);
  const Viewer bystander(stage, sound, {}, 0, {TW_SCOPE_PLAYER, 0});
  const reply::Created slow = stage.create(stage.lobby(10, {.slowness = 25ms / kStep}));
  std::deque<Guest> players;
  std::deque<Viewer> viewers;
  for (const Ticket& ticket : slow.tickets) {
    players.emplace_back(stage, ticket);
    viewers.emplace_back(stage, slow.match, Visitor::Line{}, 0, tw_audience{TW_SCOPE_PLAYER, ticket.player});
  }
  EXPECT_LT(stage.longest_wait_ms(12s), 150);
  for (const Guest& neighbour : stage.guests) {
    EXPECT_LE(neighbour.epoch, 3U);
    MISSES_AT_MOST(2) EXPECT_EQ(neighbour.epoch, 1U);
  }
  EXPECT_LT(to_ms(bystander.longest_wait()), 2000);
  for (const Viewer& viewer : viewers) EXPECT_GT(viewer.states, 1U);

  ASSERT_TRUE(stage.saves(0, slow.match));
  stage.run_for(8s);
  for (const Viewer& viewer : viewers) EXPECT_TRUE(viewer.saw_final);
}

std::uint32_t scenes_beside_slow_views(std::uint64_t seed) {
  SlowGame stage(with_slow_views(), seed);
  const MatchId sound = stage.open(stage.lobby(1));
  request::Create lobby = stage.lobby(10, {.slowness = 25ms / kStep});
  lobby.pin = "a";
  const Viewer bystander(stage, sound, {}, 0, {TW_SCOPE_PLAYER, 0});
  const reply::Created slow = stage.create(lobby);
  std::deque<Guest> players;
  std::deque<Viewer> viewers;
  for (const Ticket& ticket : slow.tickets) {
    players.emplace_back(stage, ticket);
    viewers.emplace_back(stage, slow.match, Visitor::Line{}, 0, tw_audience{TW_SCOPE_PLAYER, ticket.player});
  }
  stage.run_for(20s);
  return bystander.states;
}

constexpr std::uint32_t kTooFewScenes = 20 * 15;

TEST_OVER_SEEDS(SlowGames, LeaveOtherSpectatorsTimeAtTheirAuthority) {
  const auto scenes = scenes_beside_slow_views(1);
  EXPECT_GT(scenes, kTooFewScenes * 5 / 6);
  MISSES_AT_MOST(6) EXPECT_GT(scenes, kTooFewScenes);
}

/// One seed in four fails.
TEST(SlowGames, LeaveThemThatTimeInEveryRun) {
  std::uint32_t scenes = ~0U;
  for (std::uint64_t seed = 2; seed <= 60 && scenes > kTooFewScenes; ++seed)
    scenes = scenes_beside_slow_views(seed);
  KNOWN_BUG("F904") EXPECT_GT(scenes, kTooFewScenes);
}

TEST(SlowGames, F900AreReplayedInPiecesFromTheirFirstSlowStep) {
  SlowGame stage;
  for (const char* const site : {"b", "c"}) stage.open_at(site);
  const reply::Created slow = stage.create_slow(25ms);
  Guest silent(stage, slow.tickets[0]);
  silent.submits = false;
  const Guest prompt(stage, slow.tickets[1]);
  EXPECT_LT(stage.longest_wait_ms(3s), 150);
  for (const Guest& neighbour : stage.guests) EXPECT_EQ(neighbour.epoch, 1U);
}

TEST(SlowGames, AreTakenOverInPieces) {
  SlowGame stage;
  for (const char* const site : {"b", "c"}) stage.open_at(site);
  const reply::Created slow = stage.create_slow(25ms);
  Guest silent(stage, slow.tickets[0]);
  silent.submits = false;
  const Guest prompt(stage, slow.tickets[1]);
  stage.run_for(3s);
  fault::crash(stage, 0, kForGood);
  EXPECT_LT(stage.longest_wait_ms(4s), 150);
  EXPECT_GT(prompt.epoch, 1U);
}

}  // namespace
}  // namespace tw::sim
