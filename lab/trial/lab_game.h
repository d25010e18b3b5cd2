#pragma once

#include "game/module.h"
#include "lab/mesh/local_mesh.h"
#include "lab/scenario/lineup.h"

namespace tw::lab {

/// The game for the bots and the checker. They have no need to burn a heavy game's CPU.
struct LabGame {
  LabGame(const Scenario& scenario, const Venue& venue)
      : entry(game_for(scenario, venue, StepCost::kWaived)) {
    LoadedGame loaded = load_game(entry.path, entry.options);
    if (!loaded.game) throw std::runtime_error(loaded.error);
    game = std::move(loaded.game);
    players = players_per_match(scenario, game->table().players_max);
  }

  GameEntry entry;
  std::shared_ptr<const Game> game;
  std::size_t players = 0;
};

}  // namespace tw::lab
