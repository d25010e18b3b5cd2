# F890: a large state in a shared process was safe only by chance

**The problem.** A state of 16 to 256 KiB with a `marking_step` shared a process and was never read whole, so a neighbour's wild write went unnoticed if it guessed the address ([game processes](game-processes.md)).

**Options.** 128 matches of `heavy_brawl` on one core, in eight batches, with one view a tick and a rewind of three ticks in every fourth. CPU µs for an authority's tick, the children's included, and KiB a match in the children
(proportional memory and page tables). One run of 180 ticks each, on a busy machine: the first column shows a noise of about 3 µs.

| State | 0.7.0, unchecked | A process each | Marks, and a whole hash first | Marks ignored: copy and hash whole |
|---|---|---|---|---|
| 20,000 B | 6.9 µs, 202 KiB | 35.3, 484 | 10.0, 192 | **8.0, 392** |
| 32 KiB | 13.0, 267 | 42.0, 555 | 16.4, 236 | **14.0, 572** |
| 64 KiB | 12.1, 384 | 39.3, 741 | 17.8, 385 | **22.4, 936** |
| 150,000 B | 10.7, 645 | **42.5, 1,180** | 32.6, 647 | 44.6, 1,881 |
| 256 KiB | 15.6, 998 | **40.8, 1,789** | 46.0, 999 | 62.7, 3,135 |
| Processes, and the relay's files | 10 to 17, 38 to 59 | 130, 398 | as 0.7.0 | as 0.7.0 |

- A process costs 25 to 32 µs at any size, and not the 20 that we had assumed. That is five times the whole tick of a 20 KB game, so it is the wrong cure for small states.
- A whole hash before each job looks best up to about 200 KB, but is not as safe. A run of changes has three copies of the state and a log of differences. That hashed one copy, and a second in a job that rewound. Damage to the others
  reaches an earlier tick's view unchecked. Covering each state that a job reads takes about three hashes, which by these figures costs more than a process from about 80 KB. That form was not built.
- `mprotect` cost as much as a process when it was last measured, and this processor has no protection keys.

**Fix.** One threshold, `is_known_by_its_marks`. Up to 64 KiB a relay ignores the marks, and copies and hashes the state as any other game's. Above it the marks are trusted, and each match has its own process.
The two cost the same time at about 140 KB, but the same memory at about 32 KiB. The hashes are the same either way, so recordings are unchanged.

**Cost.** The bold cells against the first column: 1 to 10 µs a tick up to 64 KiB, and about 30 µs, 0.5 to 0.8 MiB, a process and three files for each seat above that. A standby pays the hand-over once for a batch of ticks.
Games with no `marking_step`, and states over 256 KiB, are as before. Protection keys, where a processor has them, could win the 30 µs back.

**Tests.** `ProcessHost.AWriteThatHitsANeighboursLargeState...` was expected to fail. It holds at four sizes, on both sides of the threshold.

**What it took back.** The least state of a game with a heap is 192 KiB, so all of those now have a process for each match, where up to 256 KiB they shared one. `heap_game.VectorsAgreeWithAnInterpreter` asserted that sharing, and now asserts
the opposite. Nothing now checks that such a module keeps no memory between calls, since that no longer shows.
