// All that a gateway is told of the mesh.
#pragma once

#include "mesh/mesh.h"
#include "protocol/tunnel.h"

namespace tw::gateway {

struct Listing {
  /// One at which a relay takes players.
  struct Port {
    Address reached;
    Address advertised;

    auto operator<=>(const Port&) const = default;
    void fields(auto& io) { io(reached, advertised); }
  };

  std::vector<Port> ports;  ///< Sorted.
  tunnel::Offer offer;

  void fields(auto& io) { io(ports, offer); }
};

/// Keeps a Listing up with a relay's view.
class Lister {
 public:
  /// `relay_bind` is where the gateway's own relay listens.
  explicit Lister(const Address& relay_bind) : relay_bind_(relay_bind) {}

  /// False if there is no news.
  bool follow(const MeshView& view);
  [[nodiscard]] const Listing& listing() const { return listing_; }

 private:
  void list_ports(RelayId self);

  Address relay_bind_;
  std::shared_ptr<const Mesh> mesh_;
  Listing listing_;
};

}  // namespace tw::gateway
