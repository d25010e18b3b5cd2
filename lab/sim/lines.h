// Lines with a rate: what a run draws, the fault that narrows one, and the check that no fault leaves one
// full.
#pragma once

#include "lab/sim/world.h"

namespace tw::sim {

/// Gives some players' lines a rate, a buffer and an MTU. Each can still carry the game.
void draw_player_lines(lab::Dice& dice, const Layout& layout, MatchPlan& plan);

/// What each relay sent and each player got in some span.
struct Service {
  std::vector<double> bytes_per_s;           ///< By node.
  std::vector<double> frames_per_s;          ///< By player, in the order of the matches.
  std::vector<double> down_bytes_per_s;      ///< By node, as World counts them.
  std::vector<double> amending_bytes_per_s;  ///< Likewise.

  /// Runs the world for that long.
  static Service during(World& world, Duration span);
  /// The same as a baseline, once the first `harmless_faults` have ended. Nothing if there have been others,
  /// or unless every player is playing.
  static std::optional<Service> usual(World& world, std::uint64_t harmless_faults);
  [[nodiscard]] double all_bytes_per_s() const;
};

/// Gives every relay's own line a rate that leaves room over what it would send if it led every match.
void draw_relay_lines(World& world);

/// Heals the world, and fails it unless players soon get as many frames as before, for no more traffic.
/// If it was struck before it had settled, they must get most of their ticks' frames.
void check_recovery(World& world, const std::optional<Service>& before);

namespace fault {

void throttle(World& world, Node relay, const lab::Bottleneck& line, Duration span);

}  // namespace fault
}  // namespace tw::sim
