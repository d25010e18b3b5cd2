# F146: a local that was larger than the stack damaged the relay

**Found by** an outside test of games' faults. A step cleared a local array of 16 MiB. Its match ended rightly, and its relay then died.

**Cause.** A thread's stack had a guard of one page. Without `-fstack-clash-protection`, the first write to such a frame landed in whatever was mapped below.

**Fix.** The [games' stack](F136-local-array-overrun.md) has a fence of 512 MiB. A still larger local needs that flag, which the manual's command has.

**Test.** `Containment.ALocalThatIsLargerThanTheStackReachesNothingBelowIt` fails if the fence is one page. Its first form passed without the fix, since the fence of a state happened to lie there. It now maps every page that it can get.
