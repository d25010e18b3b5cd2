// Whether a fleet held as a launch must. docs/scale.md lists the terms.
#pragma once

#include "lab/fleet/tally.h"

namespace tw::lab::fleet {

/// The longest that one machine stood still during the wait: the players' own, or that of one of the first
/// seats.
Duration host_stall_in(const Stall& stall, std::size_t players_part, const Tally& all);

/// The report's `launch`. `all` is the sum of the `parts`, and `report` has the rest of their figures.
api::Json judge_launch(const Circumstances& around, const Tally& all, const std::vector<Tally>& parts,
                       const api::Json& report);

}  // namespace tw::lab::fleet
