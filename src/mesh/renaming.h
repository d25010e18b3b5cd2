// A match knows sites by name, and the mesh file may give a site another.
#pragma once

#include "mesh/mesh.h"
#include "spec/match_spec.h"

namespace tw {

/// Puts new names in the spec. A site has been renamed if its name has gone, and a new one has only relays
/// that it had, at the numeric addresses that they had. Anything else may be a move, which a limit must not
/// follow.
void follow_renaming(MatchSpec& spec, const Mesh& before, const Mesh& after);

}  // namespace tw
