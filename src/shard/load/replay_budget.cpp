#include "shard/load/replay_budget.h"

#include <algorithm>
#include <utility>

namespace tw {
namespace {

constexpr Duration kPeriod = 100ms;
/// A longer one was a pause, which says nothing of the load.
constexpr Duration kPeriodMax = 500ms;
/// Below the share of its time at which a shard slows any match.
constexpr double kBusyMax = 0.8;
constexpr double kBusyAim = 0.65;
/// Each return to checkpoints costs a whole state, so a shard does not hurry back.
constexpr Duration kRegainAfter = 2s;
/// For each period, times the room that there is. A standby resumes only after its next checkpoint, so the
/// load follows late.
constexpr double kRegainRate = 0.15;

/// What a checkpoint costs its two ends together. It stands in for about half a second of steps.
constexpr Duration kCheckpointCost = 150us;
constexpr Duration kCheckpointCostPerKib = 1500ns;

}  // namespace

void ReplayBudget::account(Duration spare, std::uint64_t late_ticks, Instant now) {
  spare_ += spare;
  if (now < period_start_ + kPeriod) return;
  const bool paused = now > period_start_ + kPeriodMax;
  const std::chrono::duration<double> period = now - std::exchange(period_start_, now);
  const double busy = 1 - std::min(std::exchange(spare_, {}) / period, 1.0);
  const double replaying = std::exchange(replaying_, {}) / period;
  const bool late = std::exchange(late_ticks_, late_ticks) != late_ticks;
  if (paused) return;
  if (busy > (late ? kBusyAim : kBusyMax)) {
    short_at_ = now;
    hot_ *= replaying > busy - kBusyAim ? 1 - (busy - kBusyAim) / replaying : 0;
  } else if (busy < kBusyAim && now >= short_at_ + kRegainAfter) {
    hot_ = std::min(kEveryone, hot_ + kRegainRate * (kBusyAim - busy));
  }
}

void ReplayBudget::charge(const Game& game, std::int64_t steps, Duration taken) {
  replaying_ += taken;
  if (steps == 0) return;
  Duration& cost = step_costs_[game.version()];
  // One slow batch may only have been preempted.
  cost += (std::min<Duration>(taken / steps, 2 * cost + 5us) - cost) / 8;
}

double ReplayBudget::saving(const Game& game) const {
  const auto cost = step_costs_.find(game.version());
  if (cost == step_costs_.end()) return 0;
  const std::chrono::duration<double> replay = cost->second * (game.table().tick_rate / 2);
  const Duration checkpoint = kCheckpointCost + kCheckpointCostPerKib * (game.table().state_bytes / 1024);
  return replay > checkpoint ? 1 - checkpoint / replay : 0;
}

bool ReplayBudget::allows(const Game& game, Rank rank) const {
  return (rank.first_heir ? 0 : 1) + rank.lot < hot_ || !is_sheddable(game);
}

}  // namespace tw
