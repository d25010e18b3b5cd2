# F24: one match with slow steps stopped the whole mesh

**Found by** the independent test of games. Two seconds of 25 ms steps in one match stopped matches on other relays for up to 20 s, through as many as 27 elections.

**Cause.** A turn stepped every tick that was due, so each turn of a game slower than its clock was longer than the last. The thread
stopped pulsing and was taken over. Its successor made the same steps for its first record, outlasted its voters, and was deposed in turn.

**Fix.** After its first new tick, a turn goes on only while it has taken under 20 ms, or under a tick's length at a low rate, so that any game
whose step is shorter than its tick still gains on its clock. The head then lags, and the clock slips to stay within 52 ticks of it
([F18](F18-pause-played-out.md)). Inputs come ahead of a lagging head, so they cause no rewinds. A lagging match has a turn in every tick,
even if its frames are thinned.

**Not enough.** The fix for F18 alone, which bounds a turn at 52 ticks, left the neighbour in the story below waiting 3.3 s.

**Still so.** A rewind of up to a window, and a standby's batch of four records, are each made in one piece. With 25 ms steps those hold
a thread for 100 to 250 ms. A match that is always too slow is not ended: it plays in slow motion.

**Test.** `Survival.AMatchWithSlowStepsDoesNotStopItsNeighbour`, which was expected to fail until now.
