// Where games come from: a shared library, or a table that is linked in.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "game/game.h"

namespace tw {

inline constexpr std::size_t kModuleBytesMax = 512U << 20;
/// A module is never unloaded, because its code may have left threads or exit handlers behind.
inline constexpr std::size_t kLoadedModulesMax = 256;

/// A game, or else why there is none.
struct LoadedGame {
  std::shared_ptr<const Game> game;
  std::string error;
};

/// Loads a private copy of the file into this process, which is for tools: a relay uses load_build(). The
/// file may then be replaced or removed, and each version has globals of its own. Loading a version again
/// gives the same Game. Safe to call from any thread.
[[nodiscard]] LoadedGame load_game(const std::filesystem::path& path, const std::string& options = "");
[[nodiscard]] LoadedGame load_game(Bytes image, const std::string& options);

/// The version is a hash of the table's name and numbers.
[[nodiscard]] LoadedGame adopt_game(const tw_game& given);

[[nodiscard]] GameVersion version_of(ByteView content, std::string_view options);

}  // namespace tw
