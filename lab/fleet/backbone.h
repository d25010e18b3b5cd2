#pragma once

#include <thread>

#include "lab/mesh/carrier.h"
#include "lab/network/namespace.h"

namespace tw::lab::fleet {

/// The network of a rehearsal. Each machine is a network namespace whose only card is a tunnel to this, which
/// passes packets on after the delay between the two cities, the scenario's backbone link and both machines'
/// lines. It needs root, and nothing in it has a way out.
class Backbone {
 public:
  /// A machine without a city is at no distance from any: its bots add their own. `scenario` must outlive it.
  Backbone(const Scenario& scenario, std::vector<std::optional<City>> cities);

  [[nodiscard]] static std::string address_of(std::size_t machine);
  [[nodiscard]] const NetworkNamespace& network_of(std::size_t machine) const { return networks_[machine]; }

  /// Returns how well it kept up.
  CarrierFigures stop();

 private:
  /// Carries what every `step`th machine sends.
  void carry(const std::stop_token& stop, std::size_t first, std::size_t step);

  const Scenario& scenario_;
  std::vector<std::optional<City>> cities_;
  std::vector<NetworkNamespace> networks_;
  std::vector<net::Descriptor> tunnels_;
  std::vector<RelayLine> lines_out_;
  std::vector<RelayLine> lines_in_;
  std::vector<CarrierFigures> figures_;  ///< By thread.
  std::vector<std::jthread> threads_;
};

}  // namespace tw::lab::fleet
