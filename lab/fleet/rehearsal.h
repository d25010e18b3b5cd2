// `tidewater-lab fleet rehearse`: a whole fleet on one machine, by the very command that real ones run.
#pragma once

#include "lab/fleet/machine.h"

namespace tw::lab::fleet {

struct RehearsalOptions {
  std::filesystem::path scenario_file;
  std::filesystem::path rtt_table;  ///< Or empty.
  std::filesystem::path out;        ///< Each machine gets a folder in it, named by its number.
  std::size_t players_machines = 0;
  double away_share = kAwayShareDefault;  ///< As in PartOptions. It applies on wires.
  Venue venue;
  std::ostream* log = &std::cout;
};

/// Returns the merged report. Throws if a machine could not run.
api::Json rehearse(const Scenario& scenario, const RehearsalOptions& options);

}  // namespace tw::lab::fleet
