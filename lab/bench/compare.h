// `tidewater-lab compare`: what a tick costs two builds, with the games' processes and the kernel.
#pragma once

#include <array>
#include <filesystem>
#include <ostream>

#include "api/json.h"
#include "lab/bench/measurement.h"

namespace tw::bench {

struct CompareOptions {
  std::array<std::filesystem::path, 2> relays;  ///< The old build's `tidewater`, and the new one's.
  std::filesystem::path json;
  std::string medium = "loopback";
  std::array<std::string, 2> io{"xdp", "xdp"};  ///< By build. Loopback has only sockets.
  GameChoice game;
  std::size_t matches = 30;  ///< On each relay.
  std::size_t rounds = 4;
  std::size_t seconds = 10;
};

/// From rounds of the form {"old": RUN, "new": RUN}, where a run has `tick_us`, `void` and `full`. Gives each
/// build's mean `tick_us` and the `ratio` of their totals, over the rounds that count. Null if none does.
api::Json sum_up(const api::Json& rounds);

/// Runs both builds' meshes at the same time, so that a slow spell of the machine's falls on both. Writes the
/// file, and says whether any round counted. Throws if a mesh cannot run, or breaks a promise.
bool run_compare(const CompareOptions& options, std::ostream& log);

}  // namespace tw::bench
