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
  ports_.clear();
  for (const Relay& relay : mesh_->relays) {
    for (unsigned port = 1; port <= relay.threads && !relay.is_private; ++port) {
      ports_[tunnel::destination_of(relay.address.plus_ports(port))] =
          (relay.id == self ? own : relay.address).plus_ports(port);
    }
  }
  sorted_ports_.clear();
  for (const auto& [destination, address] : ports_) sorted_ports_.push_back(address);
  std::ranges::sort(sorted_ports_);
}

const Address* Directory::find(tunnel::Destination destination) const {
  const auto found = ports_.find(destination);
  return found == ports_.end() ? nullptr : &found->second;
}

}  // namespace tw::gateway
