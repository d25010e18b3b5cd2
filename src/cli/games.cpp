#include "cli/games.h"

#include <algorithm>
#include <stdexcept>

#include "game/module.h"

namespace tw::cli {
namespace {

constexpr std::size_t kRetiredGamesMax = 16;

/// An install keeps the build's layout.
std::filesystem::path find_skyline_brawl() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path() / "lib/skyline_brawl.so";
}

}  // namespace

GameList load_games(const MeshFile& file) {
  GameList games;
  for (const GameEntry& entry :
       file.games.empty() ? std::vector<GameEntry>{{find_skyline_brawl()}} : file.games) {
    LoadedGame loaded = load_game(entry.path, entry.options);
    if (!loaded.game) throw std::runtime_error(loaded.error);
    if (std::ranges::find(games, loaded.game) == games.end()) games.push_back(std::move(loaded.game));
  }
  return games;
}

GameList with_retired(GameList offered, const GameList& hosted) {
  const std::size_t most = offered.size() + kRetiredGamesMax;
  for (const auto& game : hosted) {
    if (offered.size() < most && std::ranges::find(offered, game) == offered.end()) offered.push_back(game);
  }
  return offered;
}

}  // namespace tw::cli
