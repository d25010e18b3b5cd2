// Small forms of `tidewater-lab house` and `cell`. The bounds come from the seeds in
// journal/simulated-house.md. None is a measurement.
#include "lab/house/house.h"

#include <gmock/gmock.h>

#include "tests/stories/over_seeds.h"

namespace tw::house {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::IsEmpty;
using testing::Le;
using testing::Optional;

/// Four matches.
Plan tiny() {
  return {.seed = sim::shifted(1), .asked = 16, .weight = 16};
}

TEST(SimulatedHouse, ItsSeedDecidesEveryFigure) {
  Plan plan = tiny();
  const Figures first = play(plan);
  EXPECT_THAT(first.failures, IsEmpty());
  EXPECT_EQ(first.admitted, plan.asked);
  EXPECT_EQ(play(plan), first);
  ++plan.seed;
  EXPECT_NE(play(plan), first);
}

#ifndef TW_SANITIZED
TEST(SimulatedHouse, ShowsASpellThatNoThreadCouldKeepUpWith) {
  Plan plan = tiny();
  plan.spell_on_all = true;
  plan.spell_s = 3;
  plan.spell_cost = 10;
  const Figures figures = play(plan);
  EXPECT_THAT(figures.failures, IsEmpty());
  EXPECT_GE(figures.calm.on_time, 0.999);
  EXPECT_LT(figures.spell.value().on_time, 0.9);
  EXPECT_GT(figures.spell.value().busiest, 3 * figures.calm.busiest);
}

// So few are asked for that admission's limit has no say in where they go.
TEST(SimulatedHouse, ASpellThatFillsItsThreadsCostsFewFrames) {
  Plan plan = Plan::full_house();
  plan.seed = sim::shifted(2);
  plan.asked = 48;
  plan.weight = 4;
  plan.spell_s = 3;
  plan.spell_cost = 2.2;
  const Figures figures = play(plan);
  EXPECT_THAT(figures.failures, IsEmpty());
  EXPECT_GE(figures.spell.value().busy, 0.8);
  EXPECT_GE(figures.spell.value().on_time, 0.95);
}

class SimulatedSeed : public testing::TestWithParam<std::uint64_t> {};

TEST_P(SimulatedSeed, AFullHouseOutlivesItsBusiestRelayAndASpell) {
  Plan plan = Plan::full_house();
  plan.seed = sim::shifted(GetParam());
  plan.weight = 12;
  const Figures figures = play(plan);
  EXPECT_THAT(figures.failures, IsEmpty());
  EXPECT_THAT(figures.admitted, AllOf(Ge(74), Le(84)));
  EXPECT_NEAR(figures.tick_us, plan.tick_us, 0.1 * plan.tick_us);
  EXPECT_GE(figures.calm.on_time, 0.999);
  EXPECT_EQ(figures.calm.moves, 0);

  const Phase& kill = figures.kill.value();
  EXPECT_GT(kill.moves, 0);
  EXPECT_EQ(kill.sound_moves, 0);
  EXPECT_GE(kill.busy, 0.59);
  EXPECT_LE(kill.busiest, 0.69);
  EXPECT_LE(kill.late_at_first, 0.05);
  EXPECT_GE(kill.on_time, 0.98);
  EXPECT_THAT(kill.first_wait, AllOf(Ge(50ms), Le(200ms)));
  EXPECT_THAT(kill.whole_after, Optional(AllOf(Ge(kill.first_wait), Le(1s))));

  EXPECT_GE(figures.spell.value().on_time, 0.99);
  EXPECT_EQ(figures.spell.value().moves, 0);
}

INSTANTIATE_TEST_SUITE_P(Each, SimulatedSeed, testing::Values(1, 2));

TEST(SimulatedCell, LeavesItsSlowMachineOnce) {
  Plan plan = Plan::full_cell();
  plan.seed = sim::shifted(1);
  plan.sites = 6;
  plan.weight = 16;
  plan.spell_s = 25;
  const Figures figures = play(plan);
  EXPECT_THAT(figures.failures, IsEmpty());
  EXPECT_GE(figures.admitted, 60);

  const Phase& spell = figures.spell.value();
  EXPECT_GT(spell.seats_before, 5);
  EXPECT_EQ(spell.seats_left, 0);
  EXPECT_TRUE(spell.whole_after.has_value());
  EXPECT_THAT(spell.most_moves, AllOf(Ge(1), Le(2)));
  EXPECT_LE(spell.sound_moves, 2);
  EXPECT_GE(spell.on_time, 0.99);
  EXPECT_LE(std::max(spell.first_wait, spell.later_wait), 200ms);
}
#endif

}  // namespace
}  // namespace tw::house
