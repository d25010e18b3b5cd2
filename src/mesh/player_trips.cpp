#include "mesh/player_trips.h"

#include <limits>

namespace tw {

std::vector<std::uint16_t> trips_by_site(const MeasuredTrips& rtt_ms, const MeshView& view) {
  const std::vector<Site>& sites = view.mesh->sites;
  std::vector<std::uint16_t> trips(sites.size());
  std::vector<SiteIndex> measured;
  std::vector<SiteIndex> missing;
  for (std::size_t site = 0; site < sites.size(); ++site) {
    const auto found = rtt_ms.find(sites[site].name);
    if (found != rtt_ms.end()) trips[site] = found->second;
    (found != rtt_ms.end() ? measured : missing).push_back(static_cast<SiteIndex>(site));
  }
  if (measured.empty()) return trips;
  for (const SiteIndex site : missing) {
    int least = std::numeric_limits<std::uint16_t>::max();
    for (const SiteIndex via : measured) least = std::min(least, trips[via] + view.rtt_ms(via, site) + 1);
    trips[site] = static_cast<std::uint16_t>(least);
  }
  return trips;
}

std::vector<std::uint16_t> trips_by_site(std::span<const SiteTrip> trips, const MeshView& view) {
  MeasuredTrips measured;
  for (const SiteTrip& trip : trips) measured[trip.site] = trip.rtt_ms;
  return trips_by_site(measured, view);
}

}  // namespace tw
