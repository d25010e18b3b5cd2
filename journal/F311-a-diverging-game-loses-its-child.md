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

**It needs no kill (F503).** A neighbour's fault ends a shared child too, and so does a neighbour that merely needs a process of its own. In trials of a game that starts to diverge in mid-play, a quarter of the matches crashed,
and 4 of the 65 others ended as `nondeterministic`. When they leaked ten bytes instead, 2 of 72 did. 0.5.0 ended none of 64 and none of 72. So the verdict is true, but one match can cost another its end.

The third is the way to mend it. `AGameThatDivergesOutlivesAChildThatIsKilled` runs both halves on real processes.
