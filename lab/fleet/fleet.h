// A trial across machines: `tidewater-lab fleet`. docs/scale.md describes it.
//
// Either machine.h or the user's own launcher starts the relays and the parts, and causes the faults. Parts
// never talk to each other. All the bots of a match are in one part, so no history needs two machines'
// clocks.
#pragma once

#include <iostream>

#include "lab/fleet/tally.h"
#include "lab/mesh/venue.h"

namespace tw::lab::fleet {

/// Which of a trial's parts this is.
struct PartShare {
  std::size_t index = 0;
  std::size_t count = 1;
  std::size_t first_playing = 0;                         ///< The parts before this one only meter relays.
  std::optional<std::vector<RelayNumber>> own_relays{};  ///< Those of its machine, if it is told.

  /// How many of `total` matches fall to it.
  [[nodiscard]] std::size_t of(std::size_t total) const {
    return index < first_playing ? 0 : (total + count - 1 - index) / (count - first_playing);
  }
  /// Each of a mesh's relays is metered by just one part.
  [[nodiscard]] std::vector<RelayNumber> metered(std::size_t relays) const {
    std::vector<RelayNumber> dealt;
    for (RelayNumber relay = index; relay < relays; relay += count) dealt.push_back(relay);
    return own_relays.value_or(dealt);
  }
};

struct PartOptions {
  std::filesystem::path mesh;
  std::filesystem::path out;
  PartShare share;
  std::string beside;  ///< If not empty, a relay on this machine, which is to lead the part's matches.
  std::string entry;   ///< If not empty, the entry relay by which its players come in unless `beside` leads.
  double away_share = 0;         ///< Of its matches, those to be led by some relay other than `beside`.
  double start_unix_s = 0;       ///< When the warm-up begins; 0 for as soon as a relay is ready.
  std::size_t keep_every = 100;  ///< 0 keeps only the histories with violations.
  Venue venue;
  std::ostream* log = &std::cout;
};

/// Writes `out`/mesh.toml, with fresh secrets. `hosts` has a row for each of the scenario's relays.
void write_mesh(const Scenario& scenario, const std::filesystem::path& hosts, const Venue& venue,
                const std::filesystem::path& out);

/// Returns what it wrote to part.json. Throws if it could not run.
Tally run_part(const Scenario& scenario, const PartOptions& options);
/// The same, but it reads no mesh file and writes no part.json. It passes over the faults that are not a
/// part's.
Tally play_part(const Scenario& scenario, const MeshFile& mesh, const PartOptions& options);
/// Whether it is a surge with no target or end.
bool is_caused_by_parts(const Fault& fault);

/// Returns what it wrote to `out`/report.json, beside report.html. `faults` is as LauncherFaults reads it, or
/// empty.
api::Json merge(const Scenario& scenario, const std::vector<std::filesystem::path>& parts,
                const std::filesystem::path& faults, const std::filesystem::path& out, std::ostream& log);

}  // namespace tw::lab::fleet
