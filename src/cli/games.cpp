#include "cli/games.h"

#include <algorithm>
#include <stdexcept>

#include "config/discretion.h"
#include "game_host/build.h"

namespace tw::cli {
namespace {

constexpr std::size_t kRetiredGamesMax = 16;

/// An install keeps the build's layout.
std::filesystem::path find_skyline_brawl() {
  return std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path() / "lib/skyline_brawl.so";
}

/// The loader's complaint repeats what the file says.
std::string discreet_complaint(std::string complaint, const GameEntry& entry) {
  for (const auto& [written, shown] : {std::pair(entry.path.string(), path_without_secrets(entry.path)),
                                       std::pair(entry.options, without_secrets(entry.options))}) {
    if (const std::size_t at = complaint.find(written); at != std::string::npos)
      complaint.replace(at, written.size(), shown);
  }
  return complaint;
}

}  // namespace

GameList load_games(const MeshFile& file) {
  GameList games;
  for (const GameEntry& entry :
       file.games.empty() ? std::vector<GameEntry>{{find_skyline_brawl()}} : file.games) {
    LoadedGame loaded = load_build(entry.path, entry.options);
    if (!loaded.game) throw std::runtime_error(discreet_complaint(loaded.error, entry));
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
