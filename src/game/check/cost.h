#pragma once

#include "game/check/rehearsal.h"

namespace tw::rehearsal {

/// Times the recorded match. Returns lines that give its costs and the density to expect.
/// `build` is the same game from load_build().
std::string report_cost(const Game& game, const Game& build, const Recording& recording);

}  // namespace tw::rehearsal
