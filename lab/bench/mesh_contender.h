#pragma once

#include <filesystem>
#include <functional>

#include "api/json.h"
#include "lab/bench/measurement.h"
#include "lab/bench/stage.h"

namespace tw::bench {

/// Three sites are the fewest that give every match its two standbys.
inline constexpr std::size_t kServers = 3;

struct MeshMeasurement {
  Measurement measurement;
  DatagramSizes sizes;
  api::Json report;
};

struct MeshLoad {
  std::size_t matches = 0;  ///< In all.
  bool one_leader = false;  ///< The first server leads every match, and the others only stand by.
  GameChoice game;
  std::filesystem::path relay;       ///< As in Venue.
  std::function<void()> on_ready{};  ///< As in TrialOptions.
};

/// Makes the first free folder of RESULTS.runs/N, in which a run that fails leaves its record.
std::filesystem::path fresh_run_folder(const std::filesystem::path& results);
/// Removes it and RESULTS.runs, if they are empty.
void tidy_run_folder(const std::filesystem::path& folder);

/// Runs a whole trial, checker included, on a stage of kServers.
/// The trial's files stay in `out` unless it held. Throws, with the evidence, if a promise was broken.
MeshMeasurement run_tidewater(const Stage& stage, const MeshLoad& load, Duration duration,
                              const std::filesystem::path& out);

}  // namespace tw::bench
