// `tidewater-lab trial` and `up`, as calls.
#pragma once

#include <csignal>
#include <functional>
#include <iostream>

#include "api/json.h"
#include "lab/mesh/venue.h"
#include "lab/scenario/scenario.h"

namespace tw::lab {

struct TrialOptions {
  std::filesystem::path out;
  Venue venue;
  std::ostream* log = &std::cout;  ///< For progress and the summary.
  /// Called with true as the timed part starts, and with false as it ends.
  std::function<void(bool)> on_timing;
  /// The meter wakes on every core, which a benchmark does without. Every late tick is then a relay's own.
  bool meter_stalls = true;
  /// Called when the mesh and the bots are ready. The warm-up starts as it returns.
  std::function<void()> on_ready{};
};

/// Returns what it wrote to report.json. Throws if the trial could not run. No process outlives the call.
api::Json run_trial(const Scenario& scenario, const TrialOptions& options);

/// Blocks SIGINT, SIGTERM and SIGHUP, and returns them to be waited for.
sigset_t block_stop_signals();

/// Runs the scenario's mesh, with no bots and no faults, until SIGINT, SIGTERM or SIGHUP. Call it before
/// the process has other threads.
void run_mesh(const Scenario& scenario, const TrialOptions& options);

}  // namespace tw::lab
