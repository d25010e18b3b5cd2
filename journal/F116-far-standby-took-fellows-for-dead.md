# F116: a far standby took its live fellows for dead

**Found by** the independent test of the core, by reading the fix of F88.

**How it showed.** After a plain rolling restart, a far standby that was drained in a cut gave up seats that were needed, and 10 of 27 matches were lost.

**Cause.** A new seating reached it before its control plane knew the restarted relay's new life, so the new seat was noted with the old one.

**Fix.** None of its own: the [roll call](F88-left-over-seat-held-a-drain.md#the-roll-call) replaced that rule, and notes no lives. A seat is dead only if its own shard says that it does not hold it.

**Test.** That of the roll call. No story has this race.
