// `tidewater-lab bench`: Tidewater beside its baselines, in matches per core.
#pragma once

#include <filesystem>
#include <ostream>
#include <string>
#include <vector>

#include "lab/bench/measurement.h"

namespace tw::bench {

struct BenchOptions {
  std::filesystem::path json;
  std::vector<std::string> media{"loopback", "veth", "card"};
  /// Without Tidewater, the others send datagrams of the sizes that it usually does.
  std::vector<std::string> contenders{"tidewater", "enet", "floor"};
  GameChoice game;
  std::filesystem::path relay;  ///< Another release's `tidewater`, if it is not empty.
  /// For a game that has a cheaper way to hold its state when it need not be rewound.
  std::optional<std::string> enet_game_options;
  std::size_t rounds = 3;
  std::size_t seconds = 8;  ///< Timed, in each run.
  /// On each server. 0 for as many as this machine's other cores can play.
  std::size_t matches_max = 0;
  /// On each of the servers' cores. 0 lets each contender climb to a load of its own.
  std::size_t matches = 0;
  /// If over 1, the contest is between Tidewater with this many threads a relay and Tidewater with one.
  std::size_t threads = 1;
};

/// Writes the file, in which a figure that could not be had is null, and says whether it has them all.
/// Throws if a contender cannot run.
bool run_bench(const BenchOptions& options, std::ostream& log);

}  // namespace tw::bench
