// Which gateways a client is told of.
#pragma once

#include <span>

#include "mesh/mesh.h"

namespace tw {

/// Where entry relays' gateways, if there are any, stand in for those of relays that run matches.
enum class EntryGateways : std::uint8_t { kNowhere, kAtTheirSites, kEverywhere };

/// Up to `count` relays that have a gateway. Those that are well come first, and one at each site before a
/// second at any. Sites go in the order of `near`, and then by their distance from `origin`. `draw` spreads
/// clients over the relays of a site.
std::vector<const Relay*> choose_gateways(const MeshView& view, std::span<const std::string> near,
                                          SiteIndex origin, std::uint64_t draw, std::size_t count,
                                          EntryGateways stand_in = EntryGateways::kNowhere);

}  // namespace tw
