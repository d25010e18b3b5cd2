# F149: the last tick waited a second for a seat that had left

**Found by** the audit, on seed 301, while its checks were being made stricter. In two matches the players waited 1,033 and 1,050 ms for the final tick, during the drain of a standby's relay.

**Cause.** Since [K11](K11-divergence-unreported.md), the result and the final tick wait up to 1 s for every standby whose shard is not silent. A seat that leaves in a drain, and that no allowed site can replace, stays in the seating as a dead one would.
Its shard is heard for as long as the drain lasts, so the whole second was waited out.

**Fix.** The result waits only for seats that answer the log themselves, by the rule that already says which seats a group can count on.

**Cost.** A standby that has owed an answer for about half a second is not waited for, so its replay may not count towards `checked`.

**Test.** `TheResult.WaitsForNoSeatThatLeftInADrain`, which failed before.
