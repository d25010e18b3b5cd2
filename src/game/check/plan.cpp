#include "game/check/plan.h"

#include <algorithm>

#include "mesh/cover.h"

namespace tw::rehearsal {
namespace {

// Each of these was measured on real relays: see journal/the-plan-of-game-check.md.

/// The relays' own work for a tick, whatever the game. The match's part is mostly its log and its standbys.
constexpr double kUsPerMatch = 20;
constexpr double kSocketUsPerPlayer = 8;
constexpr double kXdpUsPerPlayer = 4;
/// A further view is copied out of the game's process, kept, and compared with a baseline that has gone cold.
constexpr double kUsPerFurtherView = 3.5;
/// With the rewinds that late inputs cause.
constexpr double kStepsPerTick = 1.1;

/// A step that goes through this much memory drives the relay's and the kernel's out of the caches.
constexpr double kSweepBytes = 128 << 10;
constexpr double kRefillUs = 90;
/// So a brief step cannot, however large its state.
constexpr double kBytesPerStepUs = 6 << 10;

/// Both standbys' checkpoints, which they take in place of a replay that would cost more.
constexpr double kCheckpointUsPerSecond = 1600;

constexpr double kSurvivingShare = 3.0 / 4;
/// More ticks than this are more packets, and do not make a game heavy.
constexpr double kUsualTickRate = 60;

double checkpoints_us(const TickCost& cost) {
  return kCheckpointUsPerSecond / cost.tick_rate;
}

double replays_us(const TickCost& cost) {
  return std::min(2 * cost.step_us, checkpoints_us(cost));
}

}  // namespace

double booked_us(const TickCost& cost, PacketIo io) {
  const double us_per_player = io == PacketIo::kXdp ? kXdpUsPerPlayer : kSocketUsPerPlayer;
  const double relay_us = kUsPerMatch + us_per_player * static_cast<double>(cost.players) +
                          kUsPerFurtherView * (static_cast<double>(cost.views) - 1);
  const double swept_bytes = std::min(static_cast<double>(cost.state_bytes), kBytesPerStepUs * cost.step_us);
  return relay_us + kStepsPerTick * cost.tick_us + kRefillUs * std::min(1.0, swept_bytes / kSweepBytes) +
         replays_us(cost);
}

double matches_per_core(const TickCost& cost, PacketIo io) {
  const double us = booked_us(cost, io);
  const double leading =
      1e-6 * (us - kUsPerMatch - replays_us(cost)) * std::min(cost.tick_rate, kUsualTickRate);
  const double replay = 2 * cost.step_us > checkpoints_us(cost) ? 1e-6 * cost.step_us * cost.tick_rate : 0;
  const double limit = busy_limit_in_real_time(leading, replay, 0);
  return kSurvivingShare * (limit - kIdleBusy) / (1e-6 * us * cost.tick_rate);
}

}  // namespace tw::rehearsal
