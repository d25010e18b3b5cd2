// Which relays run on which machine of a fleet, and at what addresses. Every machine works out the same.
#pragma once

#include <ostream>

#include "config/mesh_file.h"
#include "lab/mesh/venue.h"
#include "lab/scenario/scenario.h"

namespace tw::lab::fleet {

/// Site by site. A machine has a relay that holds seats and then an entry relay, while its site has any left.
std::vector<std::vector<RelayNumber>> relays_by_machine(const Scenario& scenario);

/// That, as a table.
void print_plan(const Scenario& scenario, std::ostream& out);

class Layout {
 public:
  /// Hosts beyond those that the relays need have all the players. If there are none, each machine has its
  /// own, on wires. Throws std::runtime_error if the scenario does not suit a fleet of that size.
  Layout(const Scenario& scenario, std::size_t hosts);

  [[nodiscard]] bool is_wired() const { return wired_; }
  [[nodiscard]] std::size_t first_playing() const { return wired_ ? 0 : machines_.size(); }
  [[nodiscard]] std::vector<RelayNumber> relays_of(std::size_t machine) const {
    return machine < machines_.size() ? machines_[machine] : std::vector<RelayNumber>{};
  }
  /// Those of a machine's relays. Players on wires have no other way in, so a site's fault spares their entry
  /// relays.
  [[nodiscard]] std::vector<RelayNumber> targets_of(const Fault& fault, std::size_t machine) const;

  /// With the joined relays too, and secrets that follow from `shared`.
  [[nodiscard]] MeshFile mesh_file(const std::vector<Address>& hosts, const Secret& shared,
                                   const Venue& venue) const;

 private:
  const Scenario& scenario_;
  std::vector<std::vector<RelayNumber>> machines_;
  bool wired_;
};

}  // namespace tw::lab::fleet
