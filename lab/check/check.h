// Holds recorded histories to the five promises. It trusts no relay: it knows only what bots sent and
// received, when the network delivered it, and what the API answered.
#pragma once

#include <filesystem>
#include <ostream>

#include "lab/check/findings.h"
#include "lab/history/history.h"

namespace tw::check {

Findings check_match(const history::MatchHistory& history, const Game& game);

/// Checks every match under a trial's folder, on all cores. Throws history::FileError if a file cannot be
/// read, or if the game module is not the one that was played.
Findings check_trial(const std::filesystem::path& dir);

/// `tidewater-lab check`. Returns the exit status: 0 if no promise was broken, 1 if one was, 2 if the
/// check could not run.
int run_check(const std::filesystem::path& dir, std::ostream& out);

}  // namespace tw::check
