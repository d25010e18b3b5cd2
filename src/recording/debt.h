#pragma once

#include <string>

#include "base/time.h"

namespace tw {

/// How far a draining relay is with one of its files. See control/drain_proof.h.
struct Debt {
  /// A relay that has confirmed nothing for this long is counted on no more.
  static constexpr Duration kConfirmationLife = 10s;

  std::string owed;  ///< In words that follow "it waits for". Empty if other relays have verified it all.
  /// Our own disk, and each relay that we count on, has answered a question of that time or later.
  Instant confirmed_at = kNever;
  std::uint64_t progress = 0;   ///< Rises while we are getting on, which cannot be for ever.
  std::uint64_t own_reads = 0;  ///< Rises while our own disk can be read.
  bool in_vain = false;         ///< All others have answered, and no wait would make any take what is owed.
};

}  // namespace tw
