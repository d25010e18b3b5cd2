// Whether a site's entry relays can take more players.
#pragma once

#include <set>
#include <string>

#include "mesh/mesh.h"

namespace tw::control {

/// Each of these sites must have room for those of any lost site's players who would turn to it, and others
/// for its own. A site whose entry relays are all down is judged by its nearest neighbour.
[[nodiscard]] bool entries_have_room(const std::set<std::string>& sites, const MeshView& view);

}  // namespace tw::control
