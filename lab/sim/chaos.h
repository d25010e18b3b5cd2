// Turns a seed into a mesh, matches and a storm of faults, and runs it.
#pragma once

#include "lab/sim/world.h"

namespace tw::sim {

struct RunOutcome {
  std::vector<std::string> failures;
  Tally tally;
  std::uint64_t fingerprint = 0;
};

RunOutcome run_seed(std::uint64_t seed, std::ostream* trace = nullptr, bool entries = false,
                    bool joined = false, bool whole_world = false);

}  // namespace tw::sim
