# F229: a busy game's key is slow to cross a lossy trunk (narrowed)

**Found by** the independent test of the fix for [F206](F206-spectator-waits-for-a-replay.md), whose fault it is.

**How it shows.** With five incompressible events a tick and trunks that lose 10%, 14 of 50 spectators whose relay died waited over 2.6 s, and the longest 5.3 s. Before that fix none of 33 did. No event or final state was lost.

**Cause,** by reading. The key is about three times as large, and each window of its fetch that loses a chunk waits 200 ms.

**Fix, in part.** When a window's last chunk arrives, the missing ones are asked for at once. The window grows unless over a fifth were lost.
Of 64 simulated runs, 15% now wait over 2.6 s, where 48% did. The mean fell from 2.6 to 2.4 s, and is 2.2 s with no loss.

**Left.** The longest wait is still 4 s. A lost request, or a lost last chunk, still costs 200 ms. The rest was not traced.

**Test.** `ManyEvents.KeepNoSpectatorWaitingForAKeyToCrossLossyTrunks` is still expected to fail, so no test guards the gain.
