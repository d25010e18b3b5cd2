#pragma once

#include <filesystem>

#include "lab/bench/measurement.h"
#include "lab/bench/stage.h"

namespace tw::bench {

/// Three sites are the fewest that give every match its two standbys.
inline constexpr std::size_t kServers = 3;

struct MeshMeasurement {
  Measurement measurement;
  DatagramSizes sizes;
};

struct MeshLoad {
  std::size_t matches = 0;  ///< In all.
  bool one_leader = false;  ///< The first server leads every match, and the others only stand by.
  GameChoice game;
  std::filesystem::path relay;  ///< As in Venue.
};

/// Runs a whole trial, checker included, on a stage of kServers.
/// The trial's files stay in `out` unless it held. Throws if a promise was broken.
MeshMeasurement run_tidewater(const Stage& stage, const MeshLoad& load, Duration duration,
                              const std::filesystem::path& out);

}  // namespace tw::bench
