// What a fleet's machines used, for the merged report.
#pragma once

#include "lab/fleet/tally.h"

namespace tw::lab::fleet {

/// Of each part that was run as a machine: the mean and the most of each figure in a second, and its relays'
/// complaints.
api::Json machines_json(const std::vector<Tally>& parts);

/// The fleet's sum of those means, the most of any machine, and where the players' datagrams went.
api::Json bill_json(const api::Json& machines, const Tally& all);

}  // namespace tw::lab::fleet
