#include "game/check/plan.h"

#include <gtest/gtest.h>

#include "mesh/cover.h"

namespace tw::rehearsal {
namespace {

constexpr TickCost kBrawl{
    .tick_rate = 60, .players = 10, .state_bytes = 1840, .step_us = 0.6, .tick_us = 2.5};
constexpr TickCost kShooter{
    .tick_rate = 128, .players = 10, .views = 10, .state_bytes = 4880, .step_us = 0.65, .tick_us = 13.7};
constexpr TickCost kPhysics{
    .tick_rate = 60, .players = 10, .state_bytes = 150'280, .step_us = 43, .tick_us = 56};
constexpr TickCost kSlowStep{
    .tick_rate = 60, .players = 10, .state_bytes = 1840, .step_us = 101, .tick_us = 105};
constexpr TickCost kLargeState{
    .tick_rate = 60, .players = 10, .state_bytes = 150'000, .step_us = 0.5, .tick_us = 21.5};

double share_of_a_survivor(const TickCost& cost, PacketIo io) {
  return kIdleBusy + 4.0 / 3 * matches_per_core(cost, io) * cost.tick_rate * 1e-6 * booked_us(cost, io);
}

// The figures are those of journal/the-plan-of-game-check.md.
TEST(Plan, IsWithinAFifthOfWhatRealRelaysBooked) {
  for (const auto& [cost, measured_us] :
       {std::pair(kBrawl, 102.0), std::pair(kShooter, 164.0), std::pair(kPhysics, 260.0),
        std::pair(kSlowStep, 238.0), std::pair(kLargeState, 115.0)})
    EXPECT_NEAR(booked_us(cost, PacketIo::kSockets), measured_us, measured_us / 5);
}

TEST(Plan, FillsSurvivorsToTheLimitOfAdmission) {
  EXPECT_NEAR(share_of_a_survivor(kBrawl, PacketIo::kSockets), kBusyLimitInRealTime, 1e-9);
  EXPECT_NEAR(share_of_a_survivor(kShooter, PacketIo::kXdp), kBusyLimitInRealTime, 1e-9);
  EXPECT_NEAR(share_of_a_survivor(kPhysics, PacketIo::kXdp), busy_limit_in_real_time(1, 1, 0), 1e-9);
}

}  // namespace
}  // namespace tw::rehearsal
