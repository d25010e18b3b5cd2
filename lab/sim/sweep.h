// `tidewater-lab sim`: many seeds, on all cores.
#pragma once

#include <cstdint>
#include <ostream>

namespace tw::sim {

struct Sweep {
  std::uint64_t first_seed = 1;
  std::uint64_t count = 1;
  unsigned workers = 0;  ///< 0 for one on each core.
  bool trace = false;    ///< Tell each run in full, one after the other.
  bool entries = false;  ///< Every player comes in by entry relays.
  bool joined = false;   ///< Over half of the relays join, and may vanish.
  bool world = false;    ///< Most players predict the whole world.
  bool stop_at_failure = false;
  bool long_faults = false;  ///< The runs of long_faults.h, in place of storms.
};

/// Returns the exit status: 0 if every seed passed, 1 if one failed, 2 if the sweep could not run.
/// Seeds run in child processes, so one that crashes or hangs is named and the rest go on. Call it before
/// the process has started any thread.
int run_sweep(const Sweep& sweep, std::ostream& out);

}  // namespace tw::sim
