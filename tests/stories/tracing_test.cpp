// What a studio has to go by when a match has gone wrong.
#include "lab/sim/downloads.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

TEST(Tracing, AResultSaysWhenItsMatchBeganThoughItStoodStillAndChangedHands) {
  Story story;
  for (const auto& machine : story.machines) machine->calendar_offset = 1'800'000'000s;
  story.run_for(5s);
  const Instant start = story.timeline.now();
  Fixture& match = story.play(wired(1));
  for (const auto& machine : story.machines) fault::isolate(story, machine->node(), 8s);
  story.run_for(14s);
  for (int crashes = 0; crashes < 3; ++crashes) {
    fault::crash(story, match.authority(), 1s);
    story.run_for(4s);
  }
  const std::int64_t lasted_s = (story.timeline.now() - start) / 1s;
  match.end();
  ASSERT_TRUE(story.run_until([&] { return match.result().has_value(); }, 5s));
  const MatchResult& result = match.result().value();
  EXPECT_NEAR(static_cast<double>(result.ended.date_s - result.begun.date_s), static_cast<double>(lasted_s),
              1);
  EXPECT_LT(result.final_tick.value / story.layout.rules.tick_rate, lasted_s - 4);
  story.conclude();
}

TEST(Tracing, AResultHasItsDatesThoughItsAuthoritysDiskHasYetToAnswer) {
  constexpr std::int64_t kDateS = 1'800'000'000;
  Story story;
  for (const auto& machine : story.machines) machine->calendar_offset = kDateS * 1s;
  fault::crash(story, 0, 100ms);
  fault::slow_disk(story, 0, 1000h, 1s);
  story.run_for(1s);
  Fixture& match = story.play(wired(1));
  ASSERT_EQ(match.authority(), 0U);
  match.end();
  ASSERT_TRUE(story.run_until([&] { return match.result().has_value(); }, 5s));
  EXPECT_NEAR(static_cast<double>(match.result().value().begun.date_s - kDateS), 2, 1);
  EXPECT_NEAR(static_cast<double>(match.result().value().ended.date_s - kDateS), 4, 1);
  story.conclude();
}

/// verify_recording() requires the fault to recur, at the tick that the result names.
TEST(Tracing, ARecordingBreaksTheGameAgainAsItBrokeUnderASuccessor) {
  const Quirks poisoned{.poison = {{1, 300}}};
  for (const auto& [quirks, late_by] :
       {std::pair{poisoned, 0ms}, {poisoned, 110ms}, {{.view_fails_from = 300}, 0ms}}) {
    const QuirkyGame game(quirks);
    Story story;
    MatchPlan plan = wired(3);
    plan.record = true;
    plan.entrants[1].habits.late_by = late_by;
    Fixture& match = story.play(plan);
    story.game_trusted = false;
    fault::crash(story, match.authority(), 1s);
    ASSERT_TRUE(story.run_until([&] { return match.is_settled(); }, 10s));
    ASSERT_EQ(match.result().value().reason, EndReason::kGameFault);
    story.conclude();
    EXPECT_FALSE(verify_recording(story, match.result().value(), 0));
  }
}

/// So a token that is limited to other games is not shown it.
TEST(Tracing, APresumedLossNamesItsGameThoughEveryRelayHasRestarted) {
  Stage stage(region());
  const auto limited = std::make_shared<Mesh>(*stage.mesh);
  limited->limits_tokens = true;
  for (const auto& machine : stage.machines) machine->reload(limited);
  stage.create(stage.lobby(1));
  stage.run_for(1s);
  for (const auto& machine : stage.machines) fault::crash(stage, machine->node(), 1s);
  stage.run_for(30s);
  const std::vector<MatchEnding> endings = stage.endings(0);
  ASSERT_EQ(endings.size(), 1U);
  EXPECT_TRUE(endings[0].presumed_lost);
  EXPECT_EQ(endings[0].game_name, stage.game->table().name);
}

class DivergedStates : public testing::Test {
 protected:
  static std::vector<StatesPage> kept_of(Stage& stage, const MatchId& match) {
    std::vector<StatesPage> kept;
    for (const auto& machine : stage.machines) {
      const Reply reply =
          stage.ask(4, request::Inspect{machine->relay().id, {.about = match, .states_from = 0}});
      if (const auto& states = std::get<reply::Inspected>(reply).inspection.states) kept.push_back(*states);
    }
    return kept;
  }

  static void expect_to_differ_only_by_the_glitch(const StatesPage& states) {
    Witness right;
    Witness wrong;
    std::memcpy(&right, states.authority.data(), sizeof right);
    std::memcpy(&wrong, states.standby.data(), sizeof wrong);
    EXPECT_EQ(right.tick, states.facts.tick.value);
    EXPECT_EQ(wrong.tick, right.tick);
    EXPECT_EQ(wrong.chains, right.chains);
    EXPECT_NE(wrong.audience, right.audience);
  }
};

TEST_F(DivergedStates, AreOfOneTickWhicheverSeatWentWrongOnce) {
  for (std::uint32_t tick = 200; tick < 270; tick += 23) {
    SCOPED_TRACE(tick);
    Stage stage(region());
    const MatchId match = stage.open(stage.lobby(2));
    const bool at_a_standby = tick % 2 == 0;
    fault::glitch(stage, tick, at_a_standby ? 1 : 0);
    stage.run_for(7s);
    const std::vector<StatesPage> kept = kept_of(stage, match);
    EXPECT_EQ(kept.size(), at_a_standby ? 1U : 2U);
    for (const StatesPage& states : kept) {
      EXPECT_LT(states.facts.agreed.value, tick);
      EXPECT_GE(states.facts.noticed.value, tick);
      expect_to_differ_only_by_the_glitch(states);
    }
  }
}

TEST_F(DivergedStates, OutlastTheAuthorityAndTheMatchOfAGameThatNeverAgrees) {
  Stage stage(region());
  const MatchId match = stage.open(stage.lobby(2));
  fault::diverge(stage);
  stage.run_for(4s);
  fault::crash(stage, stage.seat(match, 0), 1s);
  stage.run_for(2s);
  ASSERT_TRUE(stage.saves(4, match, 30s));
  const std::vector<StatesPage> kept = kept_of(stage, match);
  EXPECT_EQ(kept.size(), 2U);
  for (const StatesPage& states : kept) expect_to_differ_only_by_the_glitch(states);
  stage.heal();
}

}  // namespace
}  // namespace tw::sim
