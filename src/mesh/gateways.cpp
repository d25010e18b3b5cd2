#include "mesh/gateways.h"

#include <set>

#include "mesh/scatter.h"

namespace tw {

std::vector<const Relay*> choose_gateways(const MeshView& view, std::span<const std::string> near,
                                          SiteIndex origin, std::uint64_t draw, std::size_t count,
                                          EntryGateways stand_in) {
  std::vector<const Relay*> relays;
  for (const Relay& relay : view.mesh->relays) {
    if (!relay.gateway.empty()) relays.push_back(&relay);
  }
  if (relays.empty()) return {};

  std::set<SiteIndex> entry_sites;
  for (const Relay* const relay : relays) {
    if (relay->entry && stand_in != EntryGateways::kNowhere) entry_sites.insert(relay->site);
  }
  std::erase_if(relays, [&](const Relay* relay) {
    return !relay->entry && (stand_in == EntryGateways::kEverywhere ? !entry_sites.empty()
                                                                    : entry_sites.contains(relay->site));
  });

  std::vector<std::ptrdiff_t> nearness;
  for (const Site& site : view.mesh->sites)
    nearness.push_back(std::ranges::find(near, site.name) - near.begin());
  std::vector<unsigned> chosen_at(nearness.size());
  const auto rank = [&](const Relay* relay) {
    return std::tuple{!view.of(*relay).well(),
                      chosen_at[relay->site],
                      nearness[relay->site],
                      relay->site != origin,
                      view.rtt_ms(origin, relay->site),
                      scatter(draw, static_cast<std::uint64_t>(relay->id))};
  };
  count = std::min(count, relays.size());
  for (std::size_t place = 0; place < count; ++place) {
    std::swap(relays[place], *std::ranges::min_element(std::span(relays).subspan(place), {}, rank));
    ++chosen_at[relays[place]->site];
  }
  relays.resize(count);
  return relays;
}

}  // namespace tw
