#pragma once

#include "game/check/rehearsal.h"

namespace tw::rehearsal {

/// Times the recorded match. Returns lines that give its costs and the density to expect.
std::string report_cost(const Game& game, const Recording& recording);

}  // namespace tw::rehearsal
