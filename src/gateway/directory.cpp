#include "gateway/directory.h"

#include "mesh/gateways.h"

namespace tw::gateway {

bool Directory::follow(const MeshView& view) {
  if (std::exchange(mesh_, view.mesh) != view.mesh) list_ports(view.self);
  tunnel::Offer others;
  for (const Relay* const relay : choose_gateways(
           view, {}, view.me().site, static_cast<std::uint64_t>(view.self), tunnel::kGatewaysNamed))
    others.urls.push_back(relay->gateway);
  // Round trips waver, and a new order is no news.
  const std::optional<tunnel::Down> before = decode<tunnel::Down>(offer_);
  if (before && std::ranges::is_permutation(std::get<tunnel::Offer>(*before).urls, others.urls)) return false;
  offer_ = encode(tunnel::Down{others});
  return true;
}

void Directory::list_ports(RelayId self) {
  // Behind a NAT, a machine often cannot reach its own public address.
  const Address own =
      relay_bind_.is_wildcard() ? Address::from_v4({127, 0, 0, 1}, relay_bind_.port) : relay_bind_;
  std::vector<Port> listed;
  for (const Relay& relay : mesh_->relays) {
    for (unsigned port = 1; port <= relay.threads && !relay.is_private; ++port)
      listed.push_back(
          {(relay.id == self ? own : relay.address).plus_ports(port), relay.address.plus_ports(port)});
  }
  std::ranges::sort(listed);
  // Relays come and go all the time, and hashing a large mesh's ports anew would hold up every tunnel.
  std::vector<Port> gone;
  std::vector<Port> come;
  std::ranges::set_difference(ports_, listed, std::back_inserter(gone));
  std::ranges::set_difference(listed, ports_, std::back_inserter(come));
  for (const Port& port : gone) by_destination_.erase(tunnel::destination_of(port.advertised));
  for (const Port& port : come) by_destination_[tunnel::destination_of(port.advertised)] = port.reached;
  ports_ = std::move(listed);
}

bool Directory::is_relay(const Address& address) const {
  return std::ranges::binary_search(ports_, address, {}, &Port::reached);
}

const Address* Directory::find(tunnel::Destination destination) const {
  const auto found = by_destination_.find(destination);
  return found == by_destination_.end() ? nullptr : &found->second;
}

}  // namespace tw::gateway
