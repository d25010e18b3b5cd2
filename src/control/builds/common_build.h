// An upgrade replaces the bundled game on one relay after another, and so may a new image any module.
// Until enough sites have the new build, matches are created with the one that they do have.
#pragma once

#include <set>

#include "mesh/mesh.h"

namespace tw::control {

/// How many sites can host the build, up to the size of a group. Only `allowed` ones count, if any are given.
[[nodiscard]] std::size_t sites_offering(const GameVersion& build, const MeshView& view,
                                         std::span<const std::string> allowed = {});

/// Those that the mesh files of the listed relays that are up name.
[[nodiscard]] std::set<GameVersion> filed_builds(const MeshView& view);

/// `preferred`, unless more sites offer one of `fetched` that is still filed, and has the same name and
/// dialect.
[[nodiscard]] std::shared_ptr<const Game> common_build(std::shared_ptr<const Game> preferred,
                                                       const GameList& fetched, const MeshView& view,
                                                       std::span<const std::string> allowed);

}  // namespace tw::control
