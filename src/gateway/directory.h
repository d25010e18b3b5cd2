// What a gateway knows of the mesh.
#pragma once

#include <unordered_map>

#include "mesh/mesh.h"
#include "protocol/tunnel.h"

namespace tw::gateway {

class Directory {
 public:
  explicit Directory(const Address& relay_bind) : relay_bind_(relay_bind) {}

  /// True if the offer has changed.
  bool follow(const MeshView& view);

  /// Null unless it is a port at which a relay takes players. A gateway sends nowhere else.
  [[nodiscard]] const Address* find(tunnel::Destination destination) const;
  /// Whether it is one of those ports.
  [[nodiscard]] bool is_relay(const Address& address) const;
  /// An encoded tunnel::Offer.
  [[nodiscard]] ByteView offer() const { return offer_; }

 private:
  struct Port {
    Address reached;
    Address advertised;

    auto operator<=>(const Port&) const = default;
  };

  void list_ports(RelayId self);

  Address relay_bind_;
  std::shared_ptr<const Mesh> mesh_;
  std::unordered_map<tunnel::Destination, Address> by_destination_;
  std::vector<Port> ports_;  ///< Sorted.
  Bytes offer_;
};

}  // namespace tw::gateway
