// A site that is renamed without its id would pass for another, to running matches and to the homes.
#pragma once

#include <optional>
#include <string>

#include "control/custody/roster.h"

namespace tw {

/// If `next` has a relay at another site id than `recorded` does, and has not written that id out. It gives
/// the line to add.
[[nodiscard]] std::optional<std::string> objection_to_site_ids(const Mesh& next, const Roster& recorded);

}  // namespace tw
