#pragma once

#include "base/time.h"

namespace tw {

/// A thread that is no further behind its work is not short of CPU.
inline constexpr Duration kDelayOrdinary = 50ms;

/// The time, as a thread that may be running late must see it.
struct Moment {
  Instant now;
  /// Everything that arrived before this has been read. Silence is judged against it.
  Instant heard_until;
  /// How far behind its work the thread has lately been, or zero if no more than is ordinary.
  Duration lag{};
};

}  // namespace tw
