// The games that a mesh file names.
#pragma once

#include "config/mesh_file.h"
#include "game/game.h"

namespace tw::cli {

/// Those of the file, or else Skyline Brawl, each from load_build(). Throws if any cannot be loaded.
GameList load_games(const MeshFile& file);

/// `offered`, and then the latest of `hosted` that it dropped. Running matches keep their version, and
/// still need relays that can seat them.
GameList with_retired(GameList offered, const GameList& hosted);

}  // namespace tw::cli
