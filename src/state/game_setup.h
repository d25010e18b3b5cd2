#pragma once

#include <vector>

#include "base/bytes.h"
#include "tidewater/game.h"

namespace tw {

/// The owning form of tw_setup.
struct GameSetup {
  struct Player {
    std::uint8_t team = 0;
    Bytes blob;

    void fields(auto& io) { io(team, blob); }
  };

  std::uint64_t seed = 0;
  Bytes blob;
  std::vector<Player> players;

  void fields(auto& io) {
    io(seed, blob, players);
    io.require(!players.empty() && players.size() <= TW_PLAYERS_MAX);
  }
};

}  // namespace tw
