# F863: a pair was lost to its authority's crash if the standby had been paused for 3 s

**Found by** a tester, with `paused-standby-misses-bequest`.

**Cause.** The authority resigned, and its will went with its office.

**Fix.** The seat keeps a bequest of its own for as long as it could be [its own heir](F820-pair-gave-up-after-three-seconds.md). The bequest names the epoch that it led, so the standby ignores it after any election.

**Cost.** None.

**Test.** `APairOfSeats.F863...` fails without the fix.
