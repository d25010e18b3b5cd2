# F311: a game that diverges, and loses its child

**The problem.** A child that is killed takes its states with it, and the relay makes them again from a checkpoint. If the game is not deterministic they come out differently. Unless a standby has
the confirmed state, the match ends as `nondeterministic`. Once a match is known to diverge, the relay keeps each state of up to 256 KiB, so only the time before that and larger states are left.

**The verdict is true.** It needs two runs of the same ticks that differ, the second with no other match in its process. A sound game is never given it (`SignalsFromOutsideConvictNobody`). What the kill costs is the rest of a
match whose game is broken, as the death of its authority would. In 0.5.0 the process that held the state was the relay, and killing it ended such a match at any time and size. **It is not mended.** These options were weighed, and none was built.

| Option | Price |
|---|---|
| Keep every sealed state of every match in the relay | A copy and a hash of the whole state in each tick: the 44 µs that children took off a game of 150 KB, and far more at 4 MiB |
| Go on from the state that came out differently | Later states would not follow from the confirmed ones, against promise 3 |
| Keep states in a file in memory that outlives the child, and find them there by hash | Free in play. But a kill amid a step tears a state that is kept as changes, so the relay must read and undo the child's own records, which it distrusts. Each hidden state needs a shared mapping. |

The third is the way if it ever matters. `AGameThatDivergesOutlivesAChildThatIsKilled` runs both halves on real processes.
