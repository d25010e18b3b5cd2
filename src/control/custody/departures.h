// Keeps relays that were removed in turn from becoming a mesh again by an old file.
//
// The guard lets one site go at a time, after all have compared. So of two removed sites, the later has
// dropped the earlier, and knows a file that lists that one for a step back. It acts on such a file only once
// most sites of its last roster do. Those are still present, or left later from another roster.
#pragma once

#include <functional>
#include <optional>
#include <set>

#include "control/custody/roster.h"

namespace tw {

struct Departures {
  std::set<RelayId> dropped;  ///< By the rosters that we have acted on.
  /// The last of those, while the present one lists a dropped relay and lacks its majority.
  std::optional<Roster> going_back_from;

  void note(const Roster& last, const Roster& next, RelayId self);
  /// Of `going_back_from`: most sites, or most relays if it has only one.
  [[nodiscard]] bool has_majority(const std::function<bool(RelayId)>& backs) const;
  void accept(const Roster& present);

  bool operator==(const Departures&) const = default;
};

}  // namespace tw
