// Counts a shard's seats by game and role, with the time that they took, for admission.
#pragma once

#include "shard/match_table.h"

namespace tw {

/// Fills in the seats and games of `load`, for the `period` that ends `now`, and starts their meters afresh.
void take_census(MatchTable& matches, const ReplayBudget& budget, Duration period, Instant now,
                 ShardCounters& counters, report::Load& load);

}  // namespace tw
