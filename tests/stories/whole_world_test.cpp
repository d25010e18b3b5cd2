// Clients that step the game themselves. The checker holds the views that they make to the promises.
#include "game/module.h"
#include "lab/sim/chaos.h"
#include "match/recent_ticks.h"
#include "protocol/down.h"
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

constexpr std::uint32_t kWorldBytes = 100'000;

Layout shared_world(const WitnessRules& rules = {}) {
  Layout layout = region();
  layout.rules = rules;
  layout.rules.shares_world = true;
  return layout;
}

Layout shared_prop(const Prop::Shape& shape) {
  Layout layout = prop_region(shape);
  tw_game table = layout.game->table();
  table.shares_world = 1;
  layout.game = adopt_game(table).game;
  return layout;
}

/// All but the last predict the whole world.
MatchPlan predicting(std::size_t count, const lab::Link& line = {.delay = 38ms, .jitter = 2ms}) {
  MatchPlan plan = wired(count);
  for (Entrant& entrant : plan.entrants) {
    entrant.access = line;
    entrant.habits.predicts_world = &entrant != &plan.entrants.back();
  }
  return plan;
}

bool comes_to_predict(Story& story, const Player& player, Duration limit) {
  return story.run_until([&] { return player.world().status == TW_WORLD_PREDICTED; }, limit);
}

std::uint64_t bytes_during(Story& story, Duration span, const Player& player) {
  const std::uint64_t before = player.stats().bytes_received;
  story.run_for(span);
  return player.stats().bytes_received - before;
}

TEST(WholeWorld, InputsTakeFewerBytesThanLargeViews) {
  Story story(shared_world({.ballast_bytes = 2500}));
  Fixture& match = story.play(predicting(4));
  ASSERT_TRUE(comes_to_predict(story, *match.players[0], 0s));
  EXPECT_LT(5 * bytes_during(story, 1s, *match.players[0]), bytes_during(story, 1s, *match.players[3]));
  story.expect_smooth_play(*match.players[0]);
  story.conclude();
  EXPECT_TRUE(match.players[0]->experience().saw_final);
}

TEST(WholeWorld, ARunOfLostFramesCostsOnlyAFewMoreHoweverLongTheRoundTrip) {
  Story story(shared_world());
  Fixture& match = story.play(predicting(2, {.delay = 100ms}));
  for (int run = 0; run < 4; ++run) {
    fault::isolate(story, match.players[0]->node(), 50ms, fault::From::kAll, fault::Way::kInOnly);
    EXPECT_THAT(story.during(1s, *match.players[0]).frames,
                testing::AllOf(testing::Ge(54U), testing::Le(57U)));
    story.run_for(17ms);
  }
  story.conclude();
}

TEST(WholeWorld, ATakeoverOnALossyLineCostsNoState) {
  Story story(shared_world({.marks_writes = true, .hidden_bytes = kWorldBytes}));
  MatchPlan plan = predicting(3, {.delay = 38ms, .jitter = 10ms, .loss_pct = 5, .reorder_pct = 2});
  plan.entrants[1].habits.late_by = 100ms;
  Fixture& match = story.play(plan);
  const Player& player = *match.players[0];
  ASSERT_TRUE(comes_to_predict(story, player, 8s));
  story.run_for(1s);

  const std::uint32_t epoch = player.stats().epoch;
  // So it lacks some ticks that the successor has sealed.
  fault::cut(story, match.authority(), player.node(), 100ms);
  story.run_for(100ms);
  fault::crash(story, match.authority(), kForGood);
  const std::uint64_t before = player.stats().bytes_received;
  EXPECT_FALSE(story.run_until([&] { return player.world().status != TW_WORLD_PREDICTED; }, 3s));
  EXPECT_GT(player.stats().epoch, epoch);
  EXPECT_LT(player.stats().bytes_received - before, kWorldBytes / 2);
  EXPECT_EQ(player.world().mismatches, 0U);
  story.conclude();
}

TEST(WholeWorld, AClientWhoseStateDiffersShowsNoneOfItAndTakesAFreshOne) {
  Story story(shared_world());
  Fixture& match = story.play(predicting(3));
  Player& player = *match.players[0];
  player.go_astray(50ms);
  ASSERT_TRUE(story.run_until([&] { return player.world().mismatches == 1; }, 200ms));
  EXPECT_TRUE(comes_to_predict(story, player, 500ms));
  story.expect_smooth_play(player);
  EXPECT_EQ(player.world().mismatches, 1U);
  EXPECT_LT(player.experience().longest_gap, 200ms);
  EXPECT_EQ(match.players[1]->world().mismatches, 0U);
  story.conclude();
}

TEST(WholeWorld, AClientWithAnotherBuildPlaysOnByViews) {
  Story story(shared_world());
  MatchPlan plan = predicting(2);
  plan.entrants[0].habits.astray_share = 1;
  const Player& player = *story.play(plan).players[0];
  const Player::Experience seen = story.during(10s, player);
  EXPECT_GT(seen.frames, 570U);
  EXPECT_EQ(seen.on_tick, seen.verdicts);
  EXPECT_THAT(player.world().mismatches, testing::AllOf(testing::Ge(3U), testing::Le(6U)));
  story.conclude();
}

TEST(WholeWorld, AStateGetsThroughAPathThatSwallowsLargeDatagrams) {
  Story story(shared_world({.hidden_bytes = 10'000}));
  Player& player = *story.play(predicting(2, {.delay = 10ms, .loss_pct = 5, .mtu = 600})).players[0];
  player.go_astray(50ms);
  ASSERT_TRUE(story.run_until([&] { return player.world().mismatches == 1; }, 200ms));
  EXPECT_TRUE(comes_to_predict(story, player, 3s));
  story.conclude();
}

TEST(WholeWorld, OnlyAPlayerWhoComesLateIsSentAState) {
  Story story(shared_world({.marks_writes = true, .hidden_bytes = kWorldBytes}));
  MatchPlan plan = predicting(3);
  plan.entrants[0].joins_after = 8s;
  plan.entrants[1].joins_after = 11s;
  Fixture& match = story.play(plan);
  ASSERT_TRUE(comes_to_predict(story, *match.players[0], 8s));
  EXPECT_LT(match.players[0]->stats().bytes_received, kWorldBytes / 2);
  ASSERT_TRUE(comes_to_predict(story, *match.players[1], 5s));
  EXPECT_THAT(match.players[1]->stats().bytes_received,
              testing::AllOf(testing::Gt(kWorldBytes), testing::Lt(kWorldBytes * 3 / 2)));
  story.conclude();
}

TEST(WholeWorld, AClientThatWasFrozenCatchesUpWithoutAState) {
  Story story(shared_world({.marks_writes = true, .hidden_bytes = kWorldBytes}));
  Player& player = *story.play(predicting(3)).players[0];
  ASSERT_TRUE(comes_to_predict(story, player, 1s));
  fault::freeze(story, player, 6s);
  story.run_for(6s);
  EXPECT_LT(bytes_during(story, 2s, player), kWorldBytes / 2);
  EXPECT_EQ(player.world().status, TW_WORLD_PREDICTED);
  story.conclude();
}

TEST(WholeWorld, TheTicksThatSeatsKeepAreBoundedInBytes) {
  const tw_game table{.state_bytes = 64 << 10};
  RecentTicks ticks(table);
  const tw_command command{.size = TW_COMMAND_BYTES_MAX};
  for (std::uint32_t number = 1; number <= 1000; ++number)
    ticks.note({.number = number, .command_count = 1, .commands = &command});
  EXPECT_FALSE(ticks.between(Tick{700}, Tick{1000}));
  EXPECT_TRUE(ticks.between(Tick{1000 - down::Steps::kCountMax}, Tick{1000}));
}

/// Returns the frames in the 31st second after it began.
std::uint32_t fetch_over_a_line_that_views_fill(const lab::Link& line, std::uint64_t seed) {
  Stage stage(shared_prop({.view_bytes = 1024, .state_bytes = 3 * kWorldBytes / 2}), seed);
  stage.open(stage.lobby(1, {.churn_bytes = 512}), {.access = line});
  stage.run_for(9s);
  const Guest& guest = stage.guests[0];
  const auto frames_in_a_second = [&] {
    const std::uint32_t before = guest.frames;
    stage.run_for(1s);
    return guest.frames - before;
  };
  EXPECT_LT(frames_in_a_second(), 45 * line.down_kbit_s / 200);
  EXPECT_EQ(tw_client_use_world(guest.client(), &stage.game->table(), nullptr), 1);
  for (int second = 0; second < 30; ++second) EXPECT_GE(frames_in_a_second(), 5U);
  return frames_in_a_second();
}

TEST_OVER_SEEDS(WholeWorld, ALineThatViewsFillStillGetsItsStateAndThenEveryFrame) {
  const auto frames = fetch_over_a_line_that_views_fill({.delay = 38ms, .down_kbit_s = 200}, 1);
  EXPECT_GE(frames, 20U);
  MISSES_AT_MOST(2) EXPECT_GE(frames, 59U);
}

TEST(WholeWorld, F1041SoItDoesThoughItsLossOutlastsATrialOfALowerRate) {
  for (const std::uint64_t seed : {2, 8})
    EXPECT_GE(fetch_over_a_line_that_views_fill({.delay = 38ms, .down_kbit_s = 200}, seed), 59U) << seed;
}

TEST_OVER_SEEDS(WholeWorld, F1041SoDoesOneThatLosesTooLittleForATrial) {
  for (const std::uint64_t seed : {1, 2}) {
    const auto frames = fetch_over_a_line_that_views_fill({.delay = 60ms, .down_kbit_s = 260}, seed);
    EXPECT_GE(frames, 20U) << seed;
    MISSES_AT_MOST(9) EXPECT_GE(frames, 59U) << seed;
  }
}

TEST_OVER_SEEDS(WholeWorld, F1041SoDoesOneThatBuffersOneDatagram) {
  std::uint32_t fewest = 60;
  for (const std::uint64_t seed : {1, 2}) {
    const lab::Link line{.delay = 25ms, .down_kbit_s = 200, .buffer_kb = 1.6};
    fewest = std::min(fewest, fetch_over_a_line_that_views_fill(line, seed));
  }
  KNOWN_BUG_ON_SOME_SEED("F1041") EXPECT_GE(fewest, 59U);
}

TEST(WholeWorld, F914ComesQuicklyOverAWideLossyLine) {
  Stage stage(shared_prop({.view_bytes = 1024, .state_bytes = 2 * kWorldBytes}));
  stage.open(stage.lobby(1, {.churn_bytes = 64}), {.access = {.delay = 25ms, .loss_pct = 20}});
  stage.run_for(9s);
  tw_client* const client = stage.guests[0].client();
  ASSERT_EQ(tw_client_use_world(client, &stage.game->table(), nullptr), 1);
  const auto predicts = [&] {
    tw_world world{};
    return tw_client_world(client, stage.timeline.now().time_since_epoch().count(), &world) != 0 &&
           world.status == TW_WORLD_PREDICTED;
  };
  EXPECT_TRUE(stage.run_until(predicts, 15s));
}

struct Second {
  int turns_by_views = 0;
  std::uint64_t bytes = 0;
};

/// Ten players' inputs of 16 bytes change on every tick. This is the first's fourth second with the whole
/// world.
Second amid_changing_inputs(Duration round_trip, std::uint32_t view_churn_bytes) {
  Stage stage(shared_prop({.view_bytes = 1024}));
  stage.open(stage.lobby(10, {.churn_bytes = view_churn_bytes}), {.access = {.delay = round_trip / 2}});
  for (Guest& guest : stage.guests) guest.input_bytes = 16;
  tw_client* const client = stage.guests[0].client();
  EXPECT_EQ(tw_client_use_world(client, &stage.game->table(), nullptr), 1);
  stage.run_for(3s);

  int turns_by_views = 0;
  stage.guests[0].after_turn = [&] {
    tw_world world{};
    tw_client_world(client, stage.timeline.now().time_since_epoch().count(), &world);
    if (world.status != TW_WORLD_PREDICTED) ++turns_by_views;
  };
  tw_client_stats before{};
  tw_client_stats after{};
  tw_client_get_stats(client, &before);
  stage.run_for(1s);
  tw_client_get_stats(client, &after);
  return {turns_by_views, after.bytes_received - before.bytes_received};
}

TEST(WholeWorld, MostFramesRepeatOnlyAFewTicksThoughAFullOneIsLarge) {
  const Second second = amid_changing_inputs(160ms, 128);
  EXPECT_EQ(second.turns_by_views, 0);
  EXPECT_LT(second.bytes, 70'000U);  // A round trip of ticks in each would take 100,000.
}

TEST(WholeWorld, IsPredictedThoughARoundTripOfTicksTakesManyDatagrams) {
  EXPECT_EQ(amid_changing_inputs(360ms, 128).turns_by_views, 0);
}

TEST(WholeWorld, MissedTicksComeFasterThanNewOnesThoughViewsAreSmall) {
  const Second second = amid_changing_inputs(360ms, 0);
  EXPECT_EQ(second.turns_by_views, 0);
}

TEST(WholeWorld, SeedsKeepThePromises) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed)
    EXPECT_THAT(run_seed(seed, nullptr, seed % 3 == 0, false, true).failures, testing::IsEmpty()) << seed;
}

/// Two players, 80 ms from their authority. The first draws the whole world.
class WholeWorldOnScreen : public testing::Test {
 protected:
  WholeWorldOnScreen() {
    stage_.open(stage_.lobby(2), {.access = {.delay = 38ms}});
    EXPECT_EQ(tw_client_use_world(own().client(), &stage_.game->table(), nullptr), 1);
    stage_.run_for(1s);
  }

  Guest& own() { return stage_.guests[0]; }
  static const Witness& witness(const void* view) { return *static_cast<const Witness*>(view); }
  static bool shows_input(const void* view, std::uint32_t seq) {
    return witness(view).receipts[0][seq % Witness::kInputsKept].seq == seq;
  }

  void draw_for(Duration span, const std::function<void(const tw_world&)>& look) {
    own().after_turn = [&] {
      tw_world world{};
      ASSERT_EQ(tw_client_world(own().client(), stage_.timeline.now().time_since_epoch().count(), &world), 1);
      ASSERT_EQ(world.status, TW_WORLD_PREDICTED);
      look(world);
    };
    stage_.run_for(span);
    own().after_turn = nullptr;
  }

  Stage stage_{shared_world()};
};

TEST_F(WholeWorldOnScreen, AnInputShowsInTheFrameThatSubmitsIt) {
  draw_for(1s, [&](const tw_world& world) {
    EXPECT_TRUE(shows_input(world.screen.to_view, own().submitted - 1));
    EXPECT_FALSE(shows_input(world.screen.from_view, own().submitted - 1));
    EXPECT_GE(world.predicted_ticks, 5U);
  });
}

TEST_F(WholeWorldOnScreen, AnInputDelayShowsItSoManyTicksLaterAndGuessesFewer) {
  tw_client_set_input_delay(own().client(), 4);
  draw_for(1s, [&](const tw_world& world) {
    EXPECT_TRUE(shows_input(world.screen.to_view, own().submitted - 5));
    EXPECT_FALSE(shows_input(world.screen.to_view, own().submitted - 4));
    EXPECT_LE(world.predicted_ticks, 2U);
  });
}

TEST_F(WholeWorldOnScreen, AWrongGuessIsReportedWithBothViewsOfItsTick) {
  Witness drawn;
  int corrections = 0;
  draw_for(1s, [&](const tw_world& world) {
    const std::uint32_t right = witness(world.screen.to_view).chain_at(drawn.tick);
    ASSERT_EQ(world.corrected_view != nullptr, drawn.tick != 0 && right != drawn.chain_at(drawn.tick));
    if (world.corrected_view != nullptr) {
      ++corrections;
      EXPECT_EQ(witness(world.mistaken_view).chains, drawn.chains);
      EXPECT_EQ(witness(world.corrected_view).tick, drawn.tick);
      EXPECT_EQ(witness(world.corrected_view).chain_at(drawn.tick), right);
    }
    drawn = witness(world.screen.to_view);
  });
  EXPECT_GT(corrections, 50);
}

TEST_F(WholeWorldOnScreen, ARightGuessIsNotSteppedAgain) {
  stage_.guests[1].input_bytes = 0;
  std::uint32_t before = 0;
  draw_for(500ms, [&](const tw_world& world) { before = world.steps; });
  draw_for(1s, [&](const tw_world& world) {
    EXPECT_EQ(world.corrected_view, nullptr);
    EXPECT_LE(world.steps - before, 61U);
  });
}

TEST(WholeWorld, AGameThatDoesNotShareItSendsNoneWhateverItsClientSays) {
  Stage stage(region());
  stage.open(stage.lobby(1));
  tw_client* const client = stage.guests[0].client();
  tw_game table = stage.game->table();
  tw_error error{};
  EXPECT_EQ(tw_client_use_world(client, &table, &error), 0);
  EXPECT_STREQ(error.message, "the game does not set shares_world");
  table.shares_world = 1;
  ++table.view_bytes;
  EXPECT_EQ(tw_client_use_world(client, &table, &error), 0);
  EXPECT_THAT(error.message, testing::HasSubstr("view_bytes"));
  --table.view_bytes;
  ASSERT_EQ(tw_client_use_world(client, &table, &error), 1);

  EXPECT_LT(stage.longest_wait_ms(1s), 50);
  tw_world world{};
  ASSERT_EQ(tw_client_world(client, stage.timeline.now().time_since_epoch().count(), &world), 1);
  EXPECT_EQ(world.status, TW_WORLD_NOT_SHARED);
  EXPECT_EQ(world.state, nullptr);
  EXPECT_EQ(world.steps, 0U);
}

TEST(WholeWorld, F874NeverRunsBackwardsThoughItsInputDelayRises) {
  Stage stage(shared_prop({}));
  stage.open(stage.lobby(2), {.access = {.delay = 60ms}});
  tw_client* const client = stage.guests[0].client();
  ASSERT_EQ(tw_client_use_world(client, &stage.game->table(), nullptr), 1);
  stage.run_for(2s);
  std::vector<double> drawn;
  stage.guests[0].after_turn = [&] {
    tw_world world{};
    tw_client_world(client, stage.timeline.now().time_since_epoch().count(), &world);
    ASSERT_EQ(world.status, TW_WORLD_PREDICTED);
    drawn.push_back(world.screen.from_tick + double{world.screen.fraction});
  };
  for (const std::uint32_t delay : {0, 1, 4}) {
    tw_client_set_input_delay(client, delay);
    stage.run_for(500ms);
  }
  EXPECT_TRUE(std::ranges::is_sorted(drawn));
  EXPECT_NEAR(drawn.back() - drawn.front(), 90 - 4, 2);
}

}  // namespace
}  // namespace tw::sim
