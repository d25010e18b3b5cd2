// Standbys that are short of time do with checkpoints.
#include "lab/sim/onlooker.h"
#include "shard/load/replay_budget.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

constexpr Duration kThroughout = 60s;

Layout three_sites() {
  Layout layout = region();
  layout.sites.resize(3);
  layout.rules.ballast_bytes = 2500;
  return layout;
}

class Checkpoints : public testing::Test {
 protected:
  struct Work {
    std::array<std::uint64_t, 3> steps{};  ///< By node, as a standby.
    std::uint64_t checkpoints = 0;
  };

  Checkpoints() : match_(story_.play({.entrants = wired(2).entrants, .pin = "a", .record = true})) {}

  [[nodiscard]] Node seat(std::size_t rank) const { return node_of(match_.roll().newest().seats.at(rank)); }

  void crowd_standbys(Duration span = kThroughout) {
    for (const std::size_t rank : {1, 2}) fault::crowd(story_, seat(rank), span);
    story_.run_for(1s);
  }

  Work during(Duration span) {
    const std::vector<report::Load> before = story_.loads();
    story_.run_for(span - 2 * report::kLoadPeriod);
    const std::vector<report::Load> after = story_.loads();
    Work work;
    for (std::size_t node = 0; node < after.size(); ++node) {
      work.steps.at(node) = after[node].counters.standby_steps - before[node].counters.standby_steps;
      work.checkpoints += after[node].counters.checkpoints_sent - before[node].counters.checkpoints_sent;
    }
    return work;
  }

  Story story_{three_sites()};
  Fixture& match_;
};

TEST_F(Checkpoints, StandInForReplayOnlyWhileTimeIsShort) {
  EXPECT_EQ(during(2s).checkpoints, 0);
  crowd_standbys(6s);
  const Work crowded = during(4s);
  EXPECT_THAT(crowded.steps, testing::Each(0));
  EXPECT_THAT(crowded.checkpoints,
              testing::AllOf(testing::Ge(9), testing::Le(13)));  // Two a second, and one in two.
  story_.run_for(6s);
  const Work roomy = during(2s);
  EXPECT_EQ(roomy.checkpoints, 0);
  EXPECT_GT(std::min(roomy.steps.at(seat(1)), roomy.steps.at(seat(2))), 100);
}

TEST_F(Checkpoints, AreNotForAGameThatIsCheaperToReplay) {
  for (const auto& machine : story_.machines) machine->crowding = 0.87;
  story_.run_for(1s);
  const Work work = during(3s);
  EXPECT_EQ(work.checkpoints, 0);
  EXPECT_GT(work.steps.at(seat(2)), 160);
}

TEST_F(Checkpoints, AreNotForALightGameOnASlowedMachine) {
  for (const auto& machine : story_.machines) {
    machine->crowding = 0.87;
    machine->step_cost = 12us;
  }
  story_.run_for(3s);
  EXPECT_EQ(during(3s).checkpoints, 0);
  story_.conclude();
  EXPECT_TRUE(match_.result().value().checked);
}

TEST_F(Checkpoints, AreNotForABriefShortage) {
  for (const auto& machine : story_.machines) machine->step_cost = 40us;
  story_.run_for(3s);
  for (int spell = 0; spell < 3; ++spell) {
    crowd_standbys(250ms);
    EXPECT_EQ(during(1s).checkpoints, 0);
  }
  story_.conclude();
  EXPECT_TRUE(match_.result().value().checked);
}

TEST(ASecondStandby, ThatBecomesFirstHeirMakesUpWhatItPutOff) {
  Story story({.sites = {{{0, 0}}, {{8, 0}}, {{12, 16}}, {{30, 40}}}, .backbone = {.jitter = 200us}});
  for (const auto& machine : story.machines) machine->step_cost = 40us;
  Fixture& match = story.play({.entrants = wired(2).entrants, .pin = "a"});
  story.run_for(3s);
  const auto seats = match.roll().newest().seats;
  const Node second = node_of(seats.at(2));
  fault::crowd(story, second, 500ms);
  story.run_for(500ms);
  const std::uint64_t steps = story.loads().at(second).counters.standby_steps;
  ASSERT_EQ(story.loads().at(second).counters.standby_steps, steps);
  ASSERT_EQ(story.loads().at(second).counters.standby_steps, steps);
  fault::crash(story, node_of(seats.at(0)), kForGood);
  story.run_for(6s);
  ASSERT_EQ(node_of(match.roll().newest().seats.at(1)), second);
  for (const report::Load& load : story.loads()) EXPECT_EQ(load.counters.checkpoints_sent, 0);
  story.conclude();
  EXPECT_TRUE(match.result().value().checked);
}

TEST_F(Checkpoints, AreWeighedAtWhatTheyLatelyTook) {
  const Game& game = *story_.game;
  ReplayBudget budget;
  const auto measure = [&](Duration step, Duration end) {
    for (int sample = 0; sample < 100; ++sample) {
      budget.charge(game, 16, 16 * step);
      budget.charge(game, ReplayBudget::End::kPacking, end);
      budget.charge(game, ReplayBudget::End::kTaking, end);
    }
  };
  measure(40us, 100us);
  EXPECT_NEAR(budget.saving(game, true), 0.75, 0.01);
  EXPECT_NEAR(budget.saving(game, false), 0.92, 0.01);
  measure(40us, 700us);
  EXPECT_FALSE(budget.is_sheddable(game));
  for (Instant now; now < Instant{} + 60s; now += 100ms) budget.account(100ms, 0, now);
  EXPECT_TRUE(budget.is_sheddable(game));
}

TEST_F(Checkpoints, LeaveAFirstHeirHalfASecondToMakeUp) {
  crowd_standbys();
  story_.run_for(3s);
  const Node heir = seat(1);
  const std::uint64_t before = story_.loads().at(heir).counters.standby_steps;
  fault::crash(story_, seat(0), kForGood);
  story_.run_for(1s);
  ASSERT_EQ(match_.authority(), heir);
  story_.expect_smooth_play(*match_.players[0]);
  EXPECT_THAT(story_.loads().at(heir - 1).counters.standby_steps - before,
              testing::AllOf(testing::Gt(0), testing::Le(36)));
  story_.conclude();
  EXPECT_EQ(match_.result().value().reason, EndReason::kEndedByBackend);
  EXPECT_FALSE(match_.result().value().diverged);
}

TEST_F(Checkpoints, ComeWholeOverALossyTrunk) {
  crowd_standbys();
  fault::degrade(story_, seat(2), {.loss_pct = 10, .reorder_pct = 10, .duplicate_pct = 10}, 10s);
  const Work work = during(10s);
  EXPECT_THAT(work.steps, testing::Each(0));
  EXPECT_GT(work.checkpoints, 20);
}

TEST_F(Checkpoints, AHeirWhoseCatchingUpGoesWrongPublishesNothing) {
  crowd_standbys();
  story_.run_for(3s);
  const Node heir = seat(1);
  const Node other = seat(2);
  fault::crash(story_, seat(0), kForGood);
  fault::diverge(story_);
  story_.on_report = [](Node /*relay*/, const Report& report) {
    const auto* const activity = std::get_if<report::Activity>(&report);
    if (activity != nullptr && activity->kind == report::Activity::Kind::kNondeterminism) make_noisy(false);
  };
  story_.run_for(2s);
  ASSERT_NE(heir, other);
  EXPECT_EQ(match_.authority(), other);
  story_.expect_smooth_play(*match_.players[0]);
  story_.conclude();
  EXPECT_TRUE(match_.result().value().diverged);
}

TEST_F(Checkpoints, HideADivergenceOnlyUntilThereIsRoom) {
  crowd_standbys(3s);
  fault::diverge(story_);
  bool noticed = false;
  story_.on_report = [&](Node /*relay*/, const Report& report) {
    const auto* const load = std::get_if<report::Load>(&report);
    noticed = noticed || (load != nullptr && ShardCounters(load->counters).of(*story_.game).divergences > 0);
  };
  EXPECT_FALSE(story_.run_until([&] { return noticed; }, 2s));
  EXPECT_TRUE(story_.run_until([&] { return noticed; }, 4s));
  story_.on_report = nullptr;
  make_noisy(false);
  story_.run_for(2s);
  story_.conclude();
  EXPECT_EQ(match_.result().value().reason, EndReason::kEndedByBackend);
  EXPECT_TRUE(match_.result().value().diverged);
}

TEST_F(Checkpoints, ServeSpectatorsThroughATakeover) {
  crowd_standbys();
  Onlookers onlookers(story_, match_, {14, 8});
  const Onlookers::One& one = onlookers.add(onlookers.ticket());
  story_.run_for(3s);
  fault::crash(story_, seat(0), kForGood);
  story_.run_for(4s);
  const auto seen = one.states;
  story_.run_for(1s);
  EXPECT_GT(one.states, seen + 10);
  story_.conclude();
}

TEST_F(Checkpoints, BringAGlobalTableAsSnapshotsAndSpectatorsKeysDo) {
  const QuirkyGame lazy({.fills_table_at = 300});
  crowd_standbys();
  story_.run_for(8s);
  Onlookers onlookers(story_, match_, {14, 8});
  const Onlookers::One& one = onlookers.add(onlookers.ticket());
  fault::crash(story_, seat(0), 1s);
  story_.run_for(6s);
  EXPECT_GT(one.states, 10);
  story_.conclude();
  EXPECT_EQ(match_.result().value().reason, EndReason::kEndedByBackend);
  EXPECT_FALSE(match_.result().value().diverged);
}

}  // namespace
}  // namespace tw::sim
