#pragma once

#include "game/game.h"

namespace tw {

/// An engine may fill a global table on first use, and rely on it once a state shows such a use, as Box2D
/// does for contacts. So a process that takes up a match in the middle first has the game's bots play a
/// moment of another with the same setup, short of the tick `before`.
void warm_up(const Game& game, const GameSetup& setup, std::uint32_t before);

}  // namespace tw
