# F693: a thread's pause put off every timeout by 5 s

**Found by** the audit, on seed 880001: an empty match ended 70.1 s after its last frame. It was put down to failovers, and a story of those did not show it.

**Cause.** After any stall of over a second, a thread timed nobody out for 5 s, since datagrams may have been dropped meanwhile. In a story, a pause of 1.1 s made a timeout take 10.1 s. With a pause every few seconds it never came.
We had no record of the audit's run, so that this was its cause is likely and not shown.

**Fix.** Only the time that the thread slept is left out of a silence, and a player has at least 2 s after it wakes. One that was heard just before the pause has its 5 s, as before.

**Left.** A new authority also waits 2 s, so a failover puts a timeout off by up to that and the takeover: 6.1 s in the story. Faults under 2 s apart put it off for as long as they last.
The log does not say when a player was last heard, and a player that has come back must find the new authority, so a shorter wait would time out players who are there.

**Tests.** `SilentPlayer.F693IsTimedOut...` failed without the fix. `F693IsNotCharged...` guards the other side, and passed before too. The third is expected to fail.
