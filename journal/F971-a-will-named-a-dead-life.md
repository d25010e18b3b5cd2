# F971: a pair was lost though its authority's crash was announced

**Found by** a tester, with `stale-will-loses-pair`. With two relays in reach, the standby was killed and restarted at once. When the authority was killed seconds later, all 8 matches were lost. Unaided it took 1 round of 93. Another tester's `pair-restarts` lost them within five kills in a mesh of two sites, and now holds.

**Cause.** Since F950 a notice names the life of its receiver, so that it cannot be replayed to a later one. The shard had seated the restarted relay before the control plane knew its new life, and a will was rewritten only when the seats changed.
So the bequest was dropped as a replay. With three seats the same mistake only made the takeover a silent one.

**Fix.** A will is also rewritten when the view has another life, address or number of threads for anybody that it names. So is the bequest of a pair's seat that has stepped down, which has no test of its own.

**What remains.** The authority looks every 30 ms while a seat is lacking. A crash before the control plane has heard of the restart is like one during it.

**Cost.** A few comparisons for each match, five times a second.

**Test.** `APairOfSeats.F971*` failed without the fix.
