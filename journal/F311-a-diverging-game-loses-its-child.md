# F311: a game that diverges, and loses its child

**The problem.** A child that is killed takes its states with it, and the relay makes them again from a checkpoint. If the game is not deterministic they come out differently. Unless a standby has
the confirmed state, the match ends as `nondeterministic`. Once a match is known to diverge, the relay keeps each state of up to 256 KiB, so only the time before that and larger states are left.

**The verdict is true.** It needs two runs of the same ticks that differ, the second with no other match in its process. A sound game is never given it (`SignalsFromOutsideConvictNobody`). What the kill costs is the rest of a
match whose game is broken, as the death of its authority would. In 0.5.0 the process that held the state was the relay, and killing it ended such a match at any time and size. **For a kill it is not mended.** These options were weighed, and none was built.

| Option | Price |
|---|---|
| Keep every sealed state of every match in the relay | A copy and a hash of the whole state in each tick: the 44 µs that children took off a game of 150 KB, and far more at 4 MiB |
| Go on from the state that came out differently | Later states would not follow from the confirmed ones, against promise 3 |
| Keep states in a file in memory that outlives the child, and find them there by hash | Free in play. But a kill amid a step tears a state that is kept as changes, so the relay must read and undo the child's own records, which it distrusts. Each hidden state needs a shared mapping. |

**It needs no kill (F503).** A neighbour's fault ends a shared child too, and so does a neighbour that merely needs a process of its own. In trials of a game that starts to diverge in mid-play, a quarter of the matches crashed,
and 4 of the 65 others ended as `nondeterministic`. When they leaked ten bytes instead, 2 of 72 did. 0.5.0 ended none of 64 and none of 72. So the verdict is true, but one match can cost another its end.

The third is the way to mend a kill. `AGameThatDivergesOutlivesAChildThatIsKilled` runs both halves on real processes.

## A child that fails is not yet dead (F503)

After a crash, an exit or a hang, the child is still there to say so, and its other matches' states are most likely whole. So it is now *retired*, and not killed. It runs no more of the game, but answers `Save`.
A match whose restoration differs, even alone, fetches its states from there, checks them against their hashes, and from then on keeps every state. A build keeps four such children, for 10 to 20 s.

| Beside it | Why not |
|---|---|
| The file in memory | It would cover kills too, but not games that mark their writes, and every state's pages would become shared ones |
| The child sends all its states as it fails | Every sound neighbour would wait for up to tens of megabytes that it does not need |

In the same trials, none of 232 matches ended as `nondeterministic`. A hung shared child is now interrupted before it is given up, so that the answers it has made are not lost.

**Two mistakes (F662).** A salvage that found no child counted as a lost job, so the referee waited for ever and never saw the failure: 4 of 8 matches got no result.
And a process whose [rehearsal](F355-tables-filled-on-first-use.md) was cut short salvaged its states, and played on without its table, though a standby had it. A match with a long past now gives way instead.

**Left:** a child that is killed, or too wrecked to answer, and a game that has both hidden data for over 256 ticks and only just begun to diverge. The simulator has no shared children, so it does not salvage.
