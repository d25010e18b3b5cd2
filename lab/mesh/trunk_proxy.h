#pragma once

#include <memory>

#include "lab/mesh/carrier.h"
#include "lab/mesh/weather.h"

namespace tw::lab {

/// The backbone. It listens at every relay's trunk address, and passes each datagram on to the relay
/// itself after the delay between the two cities, the scenario's backbone link, any fault's, and both relays'
/// lines.
class TrunkProxy {
 public:
  /// All three must outlive it.
  TrunkProxy(const Scenario& scenario, const MeshFile& file, const Weather& weather);
  ~TrunkProxy();

  /// When the newest datagram that it has let through on that trunk left the sender. From any thread.
  [[nodiscard]] Instant last_passed(RelayNumber sender, RelayNumber receiver) const;
  CarrierFigures stop();

 private:
  class Lane;
  std::vector<std::unique_ptr<Lane>> lanes_;
};

}  // namespace tw::lab
