#pragma once

#include <optional>
#include <string>

#include "tidewater/game.h"

namespace tw {

/// Stands in a result for the outcome of a game that failed: JSON with the cause and, if it failed in a
/// step, what that step was given.
std::string fault_report(const std::string& cause, const tw_tick* failed_step);
/// The tick that such a report names, if any.
std::optional<std::uint32_t> failed_step_of(const std::string& report);

}  // namespace tw
