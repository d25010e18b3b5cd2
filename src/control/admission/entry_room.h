// Whether a site's entry relays can take more players.
#pragma once

#include <set>
#include <string>

#include "mesh/mesh.h"

namespace tw::control {

/// The players of a site that is lost come in by the nearest
/// other, so each must have room for its neighbours' players, and its nearest neighbour for its own. A site
/// whose entry relays are all down is judged by that neighbour.
[[nodiscard]] bool entries_have_room(const std::set<std::string>& sites, const MeshView& view);

}  // namespace tw::control
