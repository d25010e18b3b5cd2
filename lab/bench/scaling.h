// What a core does as threads are added.
#pragma once

#include <filesystem>

#include "lab/bench/measurement.h"
#include "lab/bench/stage.h"

namespace tw::bench {

/// Meshes that share nothing fill the machine as one with that many threads does. The difference between the
/// two is what the threads cost each other; the rest is shared caches and cores.
struct Spread {
  std::size_t meshes = 1;
  std::size_t threads = 1;  ///< In each relay.
};

/// One relay of each mesh leads all its matches. A core runs the same thread of all three relays, so it has
/// the same work in any spread: `matches`, with their standbys. It leaves the trials' files in `out`.
Measurement run_spread(Medium medium, Spread spread, std::size_t matches, const GameChoice& game,
                       const std::filesystem::path& relay, Duration duration,
                       const std::filesystem::path& out);

}  // namespace tw::bench
