# F24: one match with slow steps stopped the whole mesh

**Found by** the independent test of games. Two seconds of 25 ms steps in one match stopped matches on other relays for up to 20 s, through as many as 27 elections.

**Cause.** A turn stepped every tick that was due, so each turn of a game slower than its clock was longer than the last. The thread
stopped pulsing and was taken over. Its successor made the same steps for its first record, outlasted its voters, and was deposed in turn.

**Fix.** After its first new tick, a turn goes on only while it has taken under 20 ms, or under a tick's length at a low rate, so that any game
whose step is shorter than its tick still gains on its clock. The head then lags, and the clock slips to stay within 52 ticks of it
([F18](F18-pause-played-out.md)). Inputs come ahead of a lagging head, so they cause no rewinds. A lagging match has a turn in every tick,
even if its frames are thinned.

**Not enough.** The fix for F18 alone, which bounds a turn at 52 ticks, left the neighbour in the story below waiting 3.3 s.

**The rest.** A rewind, a successor's first replay and a standby's batch were each still made in one piece. A later independent test of the core, with slow games in its record, found that a takeover so stopped
the heir's other matches for up to 0.8 s (F119). A turn now breaks off in the middle of a replay too. Its record then moves neither head nor seal, and defers the verdicts of new inputs, and no frame goes until the
states are whole again. The head stands meanwhile, so late inputs cannot restart the rewind for longer than a window. A standby whose steps take over 4 ms replays one record at a time, as each comes.
That was not enough for the takeover: a candidate kept its place at the head of its shard's queue until it had caught up, and others' frames waited behind it. One that overruns its slice now goes to the back.
`SlowGames.RewindInPieces` and `SlowGames.AreTakenOverInPieces` had a neighbour wait 268 and 676 ms before.

**The last of it.** A turn that logged a join, a leave, a command or the end still finished its rewind, since the answer to a join tells the verdicts of earlier inputs. It now breaks off like any other,
and the player counts as unsettled until a record that has stepped everything commits. A successor sees such a join in its log. The end needed nothing: no tick is sealed in mid-rewind, so no result is fixed.
One record could also seal a whole window, which a standby stepped in one piece. The seal now gains on the head, in one record, only as many ticks as the authority's last turn could have stepped in 20 ms.
`SlowRewind.*` and `SlowGames.AreSealedInPieces` had a neighbour wait 136, 236 and 156 ms before, with steps of 12 ms.

**Steps of 45 ms** were suspected of having timely inputs refused. In a story of 200 such ticks, 15 inputs were refused, all as `too_far_ahead`: the match's clock had slipped, the client's had not yet followed, and they came over 300 ms early.

**Still so.** A game that breaks in a rewind has its window stepped once more in one piece, as it ends. A match that is always too slow is not ended: it plays in slow motion.

**Test.** `Survival.AMatchWithSlowStepsDoesNotStopItsNeighbour`, which was expected to fail until now.
