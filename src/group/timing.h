// Every duration that failover depends on, with its reason. docs/failover.md explains the mechanism.
#pragma once

#include "base/time.h"

namespace tw::timing {

// Between two shards.

/// A little over a tick at 60 Hz, so that pulses ride on datagrams that would go anyway.
inline constexpr Duration kPulsePeriod = 18ms;
/// Support lasts a round trip and a margin. The least margin outlasts one lost pulse in each direction.
inline constexpr Duration kMarginMin = 60ms;
/// The most is this less three round trips, which leaves time to resume within a second.
inline constexpr Duration kMarginMax = 600ms;
/// A thread whose turns keep taking longer than this is starved of CPU, and so may its peers be. Nobody is
/// owed the second then, and a successor would be no quicker. So it bears with them for longer, by up to
/// this.
inline constexpr Duration kStarvedTurn = 50ms;
inline constexpr Duration kForbearanceMax = 1200ms;
inline constexpr int kForbearancePerTurn = 8;
inline constexpr Duration kStarvationHalfLife = 1s;
/// A thread that has run smoothly for this long is starved no more. The second is owed again, so it takes
/// back what it has promised beyond kMarginMax.
inline constexpr Duration kStarvationOverAfter = 250ms;
/// A longer round trip is a queue, however long it lasts. Support that covered it would outlast the queue,
/// and bind a standby to a dead authority for over a second.
inline constexpr Duration kDistanceMax = 450ms;
/// Stalls have a long tail, so the margin is this many times the longest that was seen.
inline constexpr int kMarginPerStall = 4;
/// A machine that has stalled will do so again, so the margin that it earned wears off slowly.
inline constexpr Duration kStallHalfLife = 10s;
/// Or this fast while it is beyond the most, or one long stall would keep it there for many seconds.
inline constexpr Duration kLongStallHalfLife = 2s;
/// Pulses stop this long after the last seat has had a use for them.
inline constexpr Duration kPairIdleAfter = 1s;

// Within one match.

/// A standby gives up on an authority that is heard but commits nothing for this long.
inline constexpr Duration kProgressMax = 600ms;
/// Doubts, votes and requests for votes are repeated at half the time that they have taken, within these.
inline constexpr Duration kRepeatMin = 10ms;
inline constexpr Duration kRepeatMax = 200ms;
/// A shard looks at its socket between beats for this long after an election begins, which covers one in a
/// region.
inline constexpr Duration kElectionAlert = 40ms;
/// An authority with no lease is replaced without its help, so it resigns only when hope is gone.
inline constexpr Duration kLeaselessMax = 3s;
/// After a gap in a standby's log, appends repeat what is unacknowledged for this long.
inline constexpr Duration kLossMemory = 2s;
/// A snapshot's state counts as right once it has agreed with the log for this long.
inline constexpr Duration kProbation = 1s;

// Changing seats.

/// A standby that owes an answer for this long is replaced, and an invitation or dismissal this old is void.
inline constexpr Duration kAnswerMax = 400ms;
/// A relay that refused or failed a seat is not asked again sooner, and a seat that wants to leave waits this
/// long for a replacement.
inline constexpr Duration kRetryAfter = 1200ms;
/// A recruit has this long to catch up.
inline constexpr Duration kCatchUpMax = 20s;
/// How long an authority waits for one particular seat: a better site's, or the only one with a right state.
inline constexpr Duration kSeatWaitMax = 3s;

// Handing off.

/// Trouble that players feel: frames, a line or a thread that is out for this long.
inline constexpr Duration kHarmAfter = 250ms;
/// An authority serves this long before it moves a match by choice, or blames its own thread.
inline constexpr Duration kTenureMin = 1s;
/// How long a handoff waits for a moment at which no player is holding back the seal.
inline constexpr Duration kGoodMomentWait = 400ms;
/// A relay that gave a match up in trouble is not offered it back sooner. See MoveMemory for this and the
/// next.
inline constexpr Duration kAvoidTroubled = 7s;
inline constexpr Duration kMovesRemembered = 10min;

}  // namespace tw::timing
