// A match knows sites by name, and the mesh file may give a site another.
#pragma once

#include "mesh/mesh.h"
#include "spec/match_spec.h"

namespace tw {

/// The oldest first.
using FormerMeshes = std::span<const std::shared_ptr<const Mesh>>;

/// Puts new names in the spec. A site has been renamed if its name has gone, and its last relays are at a new
/// site that has only relays which it had, at the numeric addresses that they had. Anything else may be a
/// move, which a limit must not follow.
void follow_renaming(MatchSpec& spec, FormerMeshes former, const Mesh& mesh);

}  // namespace tw
