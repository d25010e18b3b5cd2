// Whether a fleet held as a launch must. docs/scale.md lists the terms.
#pragma once

#include "lab/fleet/tally.h"

namespace tw::lab::fleet {

/// The report's `launch`. `all` is the sum of the `parts`, and `report` has the rest of their figures.
api::Json judge_launch(const Circumstances& around, const Tally& all, const std::vector<Tally>& parts,
                       const api::Json& report);

}  // namespace tw::lab::fleet
