// Runs whose faults outlast every timer, or come one after another. A storm seldom draws those.
//
// No run kills more than one relay, and at least three are alive when it does. So every match must be saved,
// whatever seats it has chosen.
#pragma once

#include "lab/sim/chaos.h"

namespace tw::sim {

enum class LongFault : std::uint8_t {
  kSeatsApart,  ///< For minutes no two seats meet. One may die meanwhile, and one may drain.
  kReturn,      ///< A seat is cut off, replaced and seated again. During its next cut another dies.
  kDeadLink,    ///< The standbys' sites cannot reach each other, and the authority dies.
  kDrains,      ///< Some of five seats drain, and then a relay dies.
  kNoChildren,  ///< For a while the standbys can start no process. The authority dies meanwhile, or just
                ///< after.
};
inline constexpr std::uint64_t kLongFaults = 5;

RunOutcome run_long_fault(LongFault kind, std::uint64_t seed, std::ostream* trace = nullptr);

}  // namespace tw::sim
