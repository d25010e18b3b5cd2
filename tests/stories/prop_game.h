// A game with no rules, for stories about a game's size, cost or failure.
#pragma once

#include <array>
#include <memory>

#include "game/game.h"

namespace tw::sim {

/// The start of every state and view. What follows it is noise, which does not compress.
struct Prop {
  /// What one match does. It is the match's setup.
  struct Script {
    std::uint32_t churn_bytes = 0;  ///< Of the noise, which change on every tick.
    std::uint16_t outcome_bytes = 2;
    std::uint16_t over_at = 0;    ///< If not 0, the game is over once it has stepped this tick.
    std::uint32_t fails_at = 0;   ///< Stepping this tick breaks a limit of game.h.
    std::uint32_t slow_from = 0;  ///< Each tick from this one until the next costs `slowness` steps.
    std::uint32_t slow_until = 0;
    std::uint32_t slowness = 1;
    std::uint32_t events_per_tick = 0;
  };
  struct Shape {
    std::uint32_t tick_rate = 60;
    std::uint32_t view_bytes = 256;
    std::uint32_t state_bytes = 0;  ///< If it is larger than a view.
  };

  Script script;
  Shape shape;
  std::uint32_t tick = 0;
  std::array<std::uint32_t, TW_PLAYERS_MAX> inputs{};  ///< By player: how many were applied.
};

std::shared_ptr<const Game> make_prop_game(const Prop::Shape& shape = {});
Bytes prop_setup(const Game& game, const Prop::Script& script);

}  // namespace tw::sim
