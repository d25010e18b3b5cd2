// `tidewater game check`: finds what would break a game on a mesh, without a network.
#pragma once

#include <cstdint>
#include <filesystem>
#include <ostream>
#include <string>

namespace tw {

struct GameCheckRequest {
  static constexpr std::uint32_t kTicksMax = 500'000;

  std::filesystem::path module;
  std::string options;
  std::string setup;           ///< The match's blob.
  std::string player_setup;    ///< Every player's.
  std::uint32_t players = 0;   ///< 0 for the game's most.
  std::uint32_t teams = 2;     ///< Players are dealt to them in turn.
  std::uint32_t ticks = 3600;  ///< For each kind of player, over as many matches as that takes.
  std::uint64_t seed = 1;
};

/// Writes a report. Returns 0 if the game passed, 1 if it failed, and 2 if it could not be checked.
/// It forks, so call it before the program starts a thread or loads a game.
int run_game_check(const GameCheckRequest& request, std::ostream& out);

}  // namespace tw
