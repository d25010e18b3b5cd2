#include "cli/games.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "game/module.h"

namespace tw::cli {
namespace {

constexpr std::size_t kRetiredGamesMax = 16;

std::filesystem::path find_skyline_brawl() {
  const std::filesystem::path lib =
      std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path() / "lib";
  for (const char* place : {"tidewater/skyline_brawl.so", "skyline_brawl.so"}) {  // Installed, or as built.
    if (std::filesystem::exists(lib / place)) return lib / place;
  }
  throw std::runtime_error(fmt::format("the mesh file has no [[games]], and skyline_brawl.so is not in {}",
                                       (lib / "tidewater").string()));
}

}  // namespace

GameShelf load_games(const MeshFile& file) {
  GameShelf games;
  for (const GameEntry& entry :
       file.games.empty() ? std::vector<GameEntry>{{find_skyline_brawl()}} : file.games) {
    LoadedGame loaded = load_game(entry.path, entry.options);
    if (!loaded.game) throw std::runtime_error(loaded.error);
    if (std::ranges::find(games, loaded.game) == games.end()) games.push_back(std::move(loaded.game));
  }
  return games;
}

GameShelf with_retired(GameShelf offered, const GameShelf& hosted) {
  const std::size_t most = offered.size() + kRetiredGamesMax;
  for (const auto& game : hosted) {
    if (offered.size() < most && std::ranges::find(offered, game) == offered.end()) offered.push_back(game);
  }
  return offered;
}

}  // namespace tw::cli
