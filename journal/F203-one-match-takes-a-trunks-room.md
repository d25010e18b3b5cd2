# F203: one match took all of a slow trunk's room

**Found by** `Links.FramesDoNotFallAgainASecondAfterEveryLinkHasComeBack`, when one more byte in the beacon drew its run again. Four matches behind an entry relay had no frame for 0.7 s, while a fifth on the same trunk had them at every tick.

**Cause.** Under a rate, a trunk takes frames while it is less than 40 ms ahead. The first match to tick after that took the room, and ticks keep their order, so it was always the same one.

**Fix.** A player who has been refused for 100 ms may run 100 ms ahead. What it sends is paid for, so the others wait, and the rate holds.

**A wrong guess.** I took this for the whole cause. Of 64 seeds, three missed before and one after, and that one was [F204](F204-trial-outlasts-the-loss.md). With faster growth tried, one seed had players at no frames again, which I did not trace.

**Test.** That story, on its seed 7, failed without the fix. `ASlowTrunk.IsSharedByAllItsMatches` does not hang on a draw: it puts five matches on a trunk of 400 kbit/s.
In ten seeds the worst-served player had 6 to 9 frames a second with the fix, and 1 to 5 without. The test takes the mean of four, and fails without the fix. On slower trunks some players still go half a second without a frame.
