// Whether a fleet held as a launch must on shared hosts, where some machine is always gray. docs/scale.md
// lists the terms.
#pragma once

#include "lab/fleet/gray.h"

namespace tw::lab::fleet {

/// The report's `terms`. `all` is the sum of the `parts`.
api::Json judge_terms(const Circumstances& around, const Tally& all, const std::vector<Tally>& parts,
                      const Grayness& gray);

/// Of the matches that are asked for, so many must be live. The rest are starting: 2,000 of 122,000.
constexpr double live_enough(std::size_t concurrent) {
  return static_cast<double>(concurrent) * 60 / 61;
}

}  // namespace tw::lab::fleet
