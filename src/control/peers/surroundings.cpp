#include "control/peers/surroundings.h"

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
  for (std::size_t step = 1; step < mates.size() && step <= kSiteMatesMax; ++step) {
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
      if (neighbours.size() == kNeighboursMax) return neighbours;
      if (round < relays.size()) neighbours.push_back(relays[(position + round) % relays.size()]->id);
    }
  }
  return neighbours;
}

std::vector<Distance> distances_from_here(const MeshView& view) {
  std::vector<Distance> row;
  for (const std::vector<const Relay*>& site : view.site_relays) {
    std::optional<Duration> least;
    for (const Relay* relay : site) {
      const RelayCondition& condition = view.of(*relay);
      if (condition.rtt && relay->site != view.me().site)
        least = std::min(least.value_or(*condition.rtt), *condition.rtt);
    }
    if (least) row.push_back({site.front()->id, static_cast<std::uint16_t>(to_ms(*least + 500us))});
  }
  return row;
}

}  // namespace tw::control
