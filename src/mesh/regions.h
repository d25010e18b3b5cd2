// Divides the sites that hold seats into regions: sets of near sites whose threads form cells together.
#pragma once

#include "mesh/cell_map.h"

namespace tw {

using Region = std::vector<SiteIndex>;

/// Unless its parts would have no site to spare beside a group's.
inline constexpr std::size_t kRegionSitesMax = 8;
/// The longest round trip inside a region.
inline constexpr int kRegionDiameterMs = 60;

/// A site at no known distance is a region by itself. The order of sites in the mesh file makes no
/// difference.
std::vector<Region> divide_into_regions(const Mesh& mesh, const SiteDistances& distances);

}  // namespace tw
