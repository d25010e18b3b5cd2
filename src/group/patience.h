// How long seats wait for each other. A thread that is short of CPU, or a trunk that is backed up, falls
// silent for a while and then speaks again, and a takeover would only add to its work.
#pragma once

#include <algorithm>

#include "group/record.h"

namespace tw {

/// Any shorter delay is ordinary, and the shortest lease has room for it.
inline constexpr Duration kDelayOrdinary = kLeaseMin / 3;

/// A seat neither starts nor backs a pre-vote before this much silence.
inline constexpr Duration kSuspicion = 100ms;

/// The silence to bear after delays of up to `delay`, among seats up to `distance` apart. It leaves time for
/// an election within promise 5's second, in case the silence is a death after all.
constexpr Duration patience_after(Duration delay, Duration distance) {
  return std::min<Duration>(3 * delay, 650ms - 4 * distance);
}

/// The time, as a thread that may be running late must see it.
struct Moment {
  Instant now;
  /// Everything that arrived before this has been read. Silence is judged against it.
  Instant heard_until;
  /// This thread was itself stalled lately. So, perhaps, were its peers: it waits before blaming them.
  Instant patient_until = kLongAgo;
  /// How far behind its work the thread has lately been, or zero if no more than is ordinary.
  Duration lag{};

  [[nodiscard]] bool silence_reached(Instant deadline) const {
    return heard_until >= std::clamp(patient_until, deadline, deadline + kLeaseMin);
  }
};

}  // namespace tw
