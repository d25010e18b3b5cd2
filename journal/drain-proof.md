# A drain exits with 0 only on proof

**Problem.** Nine scripts lost saved results, endings or recordings through a drain with status 0 (F701, F702, F741 to F743, F763, F764, F766). Results and recordings each had a hand-over
with its own timers and excuses. The bugs were of three kinds.

| Mistake | Bugs |
|---|---|
| Being unable to check passed for having checked | F701, F702, F764 |
| A check was made once, and believed for ever | F743, and the same for results: a relay that had said `done` was never asked again |
| The check covered less than status 0 promises | F741, F742, F763, F766, F810 |

## The design

`DrainProof` has the one rule. Each hand-over only reports a `Debt`, and decides nothing.

1. **The disk is closed.** It takes no result, key, piece, repair or page of another's log, so there is a fixed thing to prove.
2. **Others verify.** A taker fetches, and then reads every row of those slots back. A keeper reads our log to its end, and then its own chain. Recordings were audited already (F143).
3. **They confirm until the exit.** Every relay that is counted on, and our own disk, is asked about ten times a second, and answers through its disk. The exit needs an answer from each to a question
   that was sent after the last debt had cleared. So there was one instant, about a round trip before the exit, at which all the copies existed.

A taker's restart, damage or change of homes makes its repair start over, which takes its answer back. For recordings it reports its run, its losses and the newest date that it has evicted, and only what those
put in doubt is swept again. A change on our own disk begins that file's proof again.

Gone are `all_stay && (failing || !comparable)`, `held = ours`, `swept_clean_`, both states of being stuck, the shorter patience for a second failure, the log that only a stand-in keeper had to read, and the log line `recordings_stay`.

| Option | Outcome |
|---|---|
| Excuse a sick disk if the other homes are "caught up" | Dropped on paper. That is about an earlier pass, and says nothing of rot or of a write that they missed since. |
| Wait or fail while the mesh files differ | Dropped on paper. The manual's way to move a relay would take a minute and exit with 1. A pass that only takes serves instead. |
| Sweep all recordings again until one sweep is clean, as before | Dropped on paper. Under load a full mesh evicts during every sweep. Later sweeps now look only at what is in doubt. |
| Results after recordings, as before | Dropped. The first proof ages during the second, and the open disk takes pieces behind the sweep. |
| Demand answers under a second old | Dropped on paper. A slow disk could never give one. An answer is void after 10 s, or once its relay is down or drains. |
| Judge a held copy by our own date for it | Wrong: its relay evicts by its own date. The older of the two counts. |

## What it costs

Three real relays on loopback were drained in turn, with results of 300 bytes from `mesh_scale plant`, a warm cache and no matches. This is one run of each on a busy machine.

| Results on each disk | 0.6.0 | Now |
|---|---|---|
| 1,000 | 0.26 to 0.33 s | 0.53 to 0.63 s |
| 500,000 | 3.0 to 3.2 s | 8.7 to 10.5 s |

- Others read all that the relay shares with them, and up to three keepers read their whole logs. [F814](F814-a-drain-stalled-every-disk.md) has the pacing, and a slow disk. It was not timed with a launch's log.
- Reviewing every owed slot at every beat doubled the CPU time of `Churn`. They are now reviewed when an answer is new or a question is due, and else every 100 ms.
  A first form let due questions wait for that period, and `AWatchedMatch.HoldsADrainNoLongerForDiverging` failed by 40 ms on seed 1.
- The disk closes before the recordings are handed over. In a mesh of two relays, results wait for that long too.
- A relay whose disk hangs or cannot be read exits with 1, even if the others have everything.
- `Take`, `Taken`, `Survey`, `Holdings` and `List` have new fields. No stored format changes.

## What is left

- The stop of a whole mesh, or of its only relay, still exits with 0 and leaves last copies ([F266](F266-a-stop-needs-witnesses.md)). Released scripts rely on it, and nobody is left to take them.
- Proof is of one copy. Rot after its reading, or a loss in the last round trip, cannot be seen.
- A taker keeps a result by its own retention, and a recording by its own budget.

## Tests

`DrainProof.*` has a case for each mistake. `NewDisksInTurn` replaces eight disks a seed, each at status 0, in four shapes of mesh, with twelve kinds of fault, rot, renamed sites and unequal budgets.
It compares the disks at each exit, and asks for everything at the end. With the old sources all four shapes failed, and so did every `DrainProof` test but the two that only demand a prompt 0.
With the new, seeds 1 to 70 passed on the three small shapes, and 1 to 30 on seven sites. Seed 1 of seven sites first failed by the test's own fault: a recording was whole between two disks, and it looked at one at a time.

`Evictions.ForAgeMakeNoHomePassOldRecordingsAround` planted its recordings at time 0 of clocks that are days apart, so one relay's copies were days younger, and were now rightly passed on.
It plants them at the present instead. Its assertions are the same, and it passes with the old sources too.
