# F760: a far or slow spectator never started

**Found by** a tester, with `viewers/slow-spectator-never-starts` and `viewers/slow-loop-late-no-way-in`.

**Cause.** Fixed waits that took every round trip for under half a second. The scout heeded only answers to its last round, and a relay had 1.5 s to open and 2 s to be useful. In a slow loop a round trip takes a whole update.
`NO_WAY_IN` counted rounds of greetings, and a clock that ran at most 200 ms an update.

**Fix.** The scout heeds its last eight rounds, and so measures the round trip as the game's loop sees it. A relay gets three of those beside the fixed waits. Silence counts from when a datagram was read.
`NO_WAY_IN` goes by the time that has passed, of which a gap between updates counts up to a second. Opening a gateway takes several updates, so a slower loop needs ten of them, and the manual now says so.

**Cost.** A relay that is of no use is left three round trips later.

**Tests.** `ASpectator.StartsThoughItsRoundTripIsOverASecond` and `FallbackTest.ItSaysSoWithinTenSecondsInASlowLoopToo`. Both were expected to fail before.
