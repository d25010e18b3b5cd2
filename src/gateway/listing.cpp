#include "gateway/listing.h"

#include "mesh/gateways.h"

namespace tw::gateway {

bool Lister::follow(const MeshView& view) {
  const bool is_another_mesh = std::exchange(mesh_, view.mesh) != view.mesh;
  if (is_another_mesh) list_ports(view.self);
  std::vector<std::string> urls;
  for (const Relay* const relay : choose_gateways(
           view, {}, view.me().site, static_cast<std::uint64_t>(view.self), tunnel::kGatewaysNamed,
           view.me().entry ? EntryGateways::kEverywhere : EntryGateways::kNowhere))
    urls.push_back(relay->gateway);
  // Round trips waver, and a new order is no news.
  if (std::ranges::is_permutation(listing_.offer.urls, urls)) return is_another_mesh;
  listing_.offer.urls = std::move(urls);
  return true;
}

void Lister::list_ports(RelayId self) {
  // Behind a NAT, a machine often cannot reach its own public address.
  const Address own =
      relay_bind_.is_wildcard() ? Address::from_v4({127, 0, 0, 1}, relay_bind_.port) : relay_bind_;
  listing_.ports.clear();
  for (const Relay& relay : mesh_->relays) {
    for (unsigned port = 1; port <= relay.threads && !relay.is_private; ++port)
      listing_.ports.push_back(
          {(relay.id == self ? own : relay.address).plus_ports(port), relay.address.plus_ports(port)});
  }
  std::ranges::sort(listing_.ports);
  // For a minute after a joined relay's restart, the mesh has both its runs.
  listing_.ports.erase(std::unique(listing_.ports.begin(), listing_.ports.end()), listing_.ports.end());
}

}  // namespace tw::gateway
