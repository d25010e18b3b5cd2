#pragma once

#include <map>
#include <span>

#include "mesh/mesh.h"
#include "spec/backend_order.h"

namespace tw {

/// What a player has measured, by the site's name.
using MeasuredTrips = std::map<std::string, std::uint16_t>;

/// A player's round trip to every site of the mesh, by its index. One that it did not measure is reckoned by
/// the best way through one that it did. All are 0 if it measured none.
std::vector<std::uint16_t> trips_by_site(const MeasuredTrips& rtt_ms, const MeshView& view);
std::vector<std::uint16_t> trips_by_site(std::span<const SiteTrip> trips, const MeshView& view);

}  // namespace tw
