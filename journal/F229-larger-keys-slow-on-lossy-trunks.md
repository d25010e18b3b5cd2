# F229: a busy game's key is slow to cross a lossy trunk (open)

**Found by** the independent test of the fix for [F206](F206-spectator-waits-for-a-replay.md), whose fault it is.

**How it shows.** With five incompressible events a tick and trunks that lose 10%, 14 of 50 spectators whose relay died waited over 2.6 s, and the longest 5.3 s. Before that fix none of 33 did. No event or final state was lost.

**Cause,** by reading. The key is about three times as large, and each window of its fetch that loses a chunk waits 200 ms.

**No fix was tried.** F206's fix stays, since the wait that it cured was 9 to 10 s and needed no loss.

**No test** was written.
