// Whether a site's entry relays can take more players.
#pragma once

#include <set>
#include <string>

#include "exchange/exchange.h"
#include "mesh/mesh.h"

namespace tw::control {

/// For an entry relay's thread. Its waits are scaled with the work that it might inherit, but it wakes no
/// more often for that. So only as much of its late waking is left as would fall on its present work if it
/// were full.
void spread_late_waking(report::Load& load);

/// Each of these sites must have room for those of any lost site's players who would turn to it, and others
/// for its own. A site whose entry relays are all down is judged by its nearest neighbour.
[[nodiscard]] bool entries_have_room(const std::set<std::string>& sites, const MeshView& view);

}  // namespace tw::control
