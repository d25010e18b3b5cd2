#pragma once

#include <string>

#include "tidewater/game.h"

namespace tw {

/// Stands in a result for the outcome of a game that failed: JSON with the cause and, if it failed in a
/// step, what that step was given.
std::string fault_report(const std::string& cause, const tw_tick* failed_step);

}  // namespace tw
