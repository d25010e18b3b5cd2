// `tidewater-lab fleet run`: all that one machine does in a trial across machines. Nothing directs it. Each
// works out its relays, matches and faults from the same scenario, hosts and start time.
#pragma once

#include "lab/fleet/fleet.h"
#include "lab/fleet/layout.h"

namespace tw::lab::fleet {

inline constexpr const char* kSummaryName = "part.json.zst";

struct MachineOptions {
  std::size_t number = 0;
  std::vector<std::string> hosts;
  double start_unix_s = 0;
  std::filesystem::path secret_file;
  std::filesystem::path out;
  double away_share = kAwayShareDefault;  ///< As in PartOptions. It applies on wires.
  Venue venue;
  std::ostream* log = &std::cout;
};

/// Returns what it wrote to its summary, once no machine needs its relays. Throws if it could not run.
Tally run_machine(const Scenario& scenario, const MachineOptions& options);

}  // namespace tw::lab::fleet
