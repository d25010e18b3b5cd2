// What `tidewater mesh check` concludes from a mesh file and its relays' statuses. It does no I/O.
#pragma once

#include <string>
#include <vector>

#include "api/json.h"
#include "config/mesh_file.h"

namespace tw::cli {

/// One sentence for each thing that is wrong, or would be after a failure. `statuses` are replies to
/// GET /v1/status, from any of the relays.
std::vector<std::string> find_weaknesses(const MeshFile& file, const std::vector<api::Json>& statuses);

}  // namespace tw::cli
