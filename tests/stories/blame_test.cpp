// A result says whose fault it was that a player lagged.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

/// Its line loses a share of what comes down, and nothing that goes up.
class HardOfHearing : public Guest {
 public:
  HardOfHearing(World& world, const Ticket& ticket) : Guest(world, ticket), dice_(world.dice) {}

  void arrive(Datagram datagram) override {
    if (!dice_.chance(loss)) Guest::arrive(std::move(datagram));
  }

  double loss = 0;

 private:
  lab::Dice& dice_;
};

MatchResult saved_result(Stage& stage, const MatchId& match) {
  const Node via = stage.seat(match, 0);
  EXPECT_TRUE(stage.saves(via, match));
  return std::get<reply::Saved>(stage.ask(via, request::ReadResult{match})).result;
}

TEST(Blame, LossTowardAPlayerCountsForAsLongAsItLasted) {
  Stage stage;
  const reply::Created created = stage.create(stage.lobby(2));
  HardOfHearing lossy(stage, created.tickets[0]);
  const Guest sound(stage, created.tickets[1]);
  stage.run_for(15s);
  lossy.loss = 0.3;
  stage.run_for(15s);

  const MatchResult result = saved_result(stage, created.match);
  // It lost 150, but a client reports a run of losses as one.
  EXPECT_THAT(result.players[0].figures.downlink_loss_permille,
              testing::AllOf(testing::Gt(75U), testing::Le(150U)));
  EXPECT_EQ(result.players[0].figures.loss_permille, 0U);
  EXPECT_EQ(result.players[1].figures.downlink_loss_permille, 0U);
  EXPECT_TRUE(result.reigns.known);
  EXPECT_EQ(result.reigns.failovers, 0U);
}

TEST(Blame, InputsThatAFailoverMadeLateCountInTheTotalsAndAsItsShare) {
  constexpr std::uint32_t kPauses = 3;
  Stage stage;
  const reply::Created created = stage.create(stage.lobby(2));
  const Guest punctual(stage, created.tickets[0], {.access = {.delay = 60ms}});
  const Guest tardy(stage, created.tickets[1], {}, 80ms);
  stage.run_for(5s);
  const auto live = [&] {
    return std::get<reply::Live>(stage.ask(0, request::LookUp{created.match})).details.players[0].figures;
  };
  const PlayerFigures before = live();
  for (std::uint32_t pause = 0; pause < kPauses; ++pause) {
    fault::pause(stage, stage.seat(created.match, 0), 1s);
    stage.run_for(6s);
  }

  const MatchResult result = saved_result(stage, created.match);
  const PlayerFigures& after = result.players[0].figures;
  EXPECT_GT(after.failover_inputs, 0U);
  EXPECT_EQ(after.inputs - after.refused_inputs, punctual.applied);
  EXPECT_EQ(after.late_inputs + after.moved_inputs - after.failover_inputs, before.late_inputs);
  EXPECT_EQ(after.refused_inputs - after.failover_refusals, before.refused_inputs);
  EXPECT_EQ(after.loss_permille + after.downlink_loss_permille, 0U);
  const PlayerFigures& held_back = result.players[1].figures;
  EXPECT_GT(held_back.late_inputs, held_back.failover_inputs + held_back.inputs / 2);
  EXPECT_EQ(result.reigns.failovers, kPauses);
  ASSERT_EQ(result.reigns.changes.size(), kPauses + result.reigns.handoffs);
  for (const AuthorityChange& change : result.reigns.changes) {
    EXPECT_GT(change.head, Tick{250});
    EXPECT_LT(change.pause_ms, 1000U);
    EXPECT_TRUE(change.cause == AuthorityChange::Cause::kHandoff || change.pause_ms > 1000 / 60);
  }
}

}  // namespace
}  // namespace tw::sim
