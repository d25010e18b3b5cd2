#include "control/peers/surroundings.h"

#include <set>

#include "mesh/cells.h"

namespace tw::control {
namespace {

constexpr std::size_t kNeighboursMax = 8;
constexpr std::size_t kSiteMatesMax = 3;

}  // namespace

std::vector<RelayId> choose_neighbours(const MeshView& view) {
  const SiteIndex here = view.me().site;
  const std::vector<const Relay*>& mates = view.site_relays[here];
  const auto position =
      static_cast<std::size_t>(std::ranges::find(mates, view.self, &Relay::id) - mates.begin());
  std::vector<RelayId> neighbours;
  std::set<const Relay*> partners;
  for (unsigned port = 1; port <= view.me().threads && partners.size() < kNeighboursMax; ++port) {
    for (const Peer partner : view.cells->partners({view.self, static_cast<PortIndex>(port)}))
      partners.insert(view.mesh->find(partner.relay));
  }
  const auto has_room = [&] { return neighbours.size() + partners.size() < kNeighboursMax; };
  for (std::size_t step = 1; step < mates.size() && step <= kSiteMatesMax && (step == 1 || has_room());
       ++step) {
    neighbours.push_back(mates[(position + step) % mates.size()]->id);
  }

  std::vector<SiteIndex> sites;
  for (std::size_t site = 0; site < view.site_relays.size(); ++site) {
    if (site != here) sites.push_back(static_cast<SiteIndex>(site));
  }
  std::ranges::sort(sites, {}, [&](SiteIndex site) { return std::pair(view.rtt_ms(here, site), site); });
  for (std::size_t round = 0; round < kNeighboursMax; ++round) {
    for (const SiteIndex site : sites) {
      const std::vector<const Relay*>& relays = view.site_relays[site];
      if (round >= relays.size()) continue;
      const Relay* const relay = relays[(position + round) % relays.size()];
      if (partners.erase(relay) != 0 || has_room()) neighbours.push_back(relay->id);
    }
  }
  for (const Relay* const partner : partners) neighbours.push_back(partner->id);
  return neighbours;
}

std::vector<RelayId> fellow_entries(const MeshView& view, std::span<const RelayId> neighbours) {
  if (!view.me().entry) return {};
  std::set<SiteIndex> sites{view.me().site};
  for (const RelayId id : neighbours) sites.insert(view.mesh->find(id)->site);
  std::vector<RelayId> fellows;
  for (const Relay& relay : view.mesh->relays) {
    if (relay.entry && relay.id != view.self && sites.contains(relay.site) &&
        std::ranges::count(neighbours, relay.id) == 0)
      fellows.push_back(relay.id);
  }
  return fellows;
}

std::vector<RelayId> housemates(const MeshView& view) {
  const Relay& me = view.me();
  std::vector<RelayId> found;
  for (const Relay& relay : view.mesh->relays) {
    if (relay.id != me.id && relay.shares_machine(me)) found.push_back(relay.id);
  }
  return found;
}

std::vector<Distance> distances_from_here(const MeshView& view) {
  std::vector<Distance> row(view.mesh->sites.size());
  for (const Relay& relay : view.mesh->relays) {
    const std::optional<Duration> rtt = view.of(relay).rtt;
    if (!rtt || relay.site == view.me().site) continue;
    const auto rtt_ms = static_cast<std::uint16_t>(to_ms(*rtt + 500us));
    Distance& least = row[relay.site];
    least = least.relay == kNoRelay ? Distance{relay.id, rtt_ms}
                                    : Distance{least.relay, std::min(least.rtt_ms, rtt_ms)};
  }
  std::erase_if(row, [](const Distance& distance) { return distance.relay == kNoRelay; });
  return row;
}

}  // namespace tw::control
