// Where a fleet's time went: when its machines were done with each phase, and what they did until then.
#pragma once

#include "lab/fleet/gray.h"

namespace tw::lab::fleet {

/// The report's `phases`, in order of time.
api::Json phases_json(const Circumstances& around, const Tally& all, const std::vector<Tally>& parts,
                      const Grayness& gray);

/// The shares of these machines' cores, in the seconds that the interval touches.
api::Json time_json(const std::vector<const HostRecord*>& hosts, const Interval& interval);

}  // namespace tw::lab::fleet
