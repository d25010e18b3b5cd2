// How a relay loads a game: in another process, so that none of the module's code ever runs in its own.
#pragma once

#include "game/module.h"

namespace tw {

/// Part of the refusal of a module that ended its process.
inline constexpr std::string_view kDiedLoading = "as it loaded";

/// As load_game(), but the game's table has only its name and numbers, and it runs on a ProcessHost. Safe to
/// call from any thread. It waits for as long as the module takes to load.
[[nodiscard]] LoadedGame load_build(const std::filesystem::path& path, const std::string& options = "");
[[nodiscard]] LoadedGame load_build(Bytes image, const std::string& options);

/// Starts that build's spawner again if it has died, so that no takeover waits for the module to load.
/// Returns the cause of a death since the last call, or nothing.
std::string revive_spawner(const Game& game);

}  // namespace tw
