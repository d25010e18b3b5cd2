# F218: a released player closed as saved without thousands of events, and with no gap

**Found by** an outside test of 0.4.0's clients on today's relays. With 8 to 32 events a tick on a lossy or thin line, they got every frame and the final state, and 450 to 4,400 events were never mentioned.

**Cause.** Such a client takes events only from frames, and can be 10 s behind at the end. The ledger forgets nothing after the end, so no frame told of a gap. After 30 s the authority went, and the client ignores the `Reckoning`.

**Fix.** From 25 s after the save, the frames of a client that takes no events apart say that the rest is forgotten. It reports a `GAP`, acknowledges it, and closes.

**Cost.** Events that would have come in those last 5 s are in the gap. The close still comes up to 25 s after the end, since events are better than a gap.

**Left.** If the authority dies in those 25 s, or the client hears no frame for 2 s, it is [F37](F37-close-without-gap.md).

**Test.** `ReleasedClients.GetAGapForTheEventsThatTheAuthorityHasNoTimeLeftFor`, whose client was left 15,000 events short before.
