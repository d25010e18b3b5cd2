# Touching a match once a tick

**Problem.** The first trial managed 176 matches per core on an 8-core EPYC machine. The profile had 32% in our own code
and no hot loop: nearly every sample was on a load. `tidewater-logic-cost`, which times the shards alone, took 10 µs for
each match and tick with 6 matches and 26 to 45 µs with 600. A shard holds several megabytes of matches, and a match was
touched in five or six of the eight turns in each tick, cold every time.

**What was tried.** Microseconds for each match and tick over three relays, 600 matches, on five EPYC machines:

| | Runs | Median |
|---|---|---|
| Before | 24, 27, 35, 36, 38 | 35.5 |
| Before, with huge pages | 25, 25, 28, 34, 36 | 27.7 |
| The changes below | 17, 17, 18, 20, 22 | 17.7 |
| Those, with huge pages | 16, 17, 17, 19, 20 | 16.9 |
| Those, with link-time optimisation | 14, 17, 18, 18, 22 | 17.7 |

The changes went in together, so their separate shares are not known:

- **An inbox.** Inputs are judged by arrival time, so nothing needs them before the next tick. A datagram long enough to
  be `Inputs` is copied, still encrypted, into its match's inbox, and so is a standby's ordinary answer. An authority that
  is waiting for a commit closes its inbox. Anything handled at once empties the inbox first; otherwise a forwarded copy
  could overtake a direct one that was inside the window, and be judged late.
- **Prefetching.** With one visit a tick, its memory can all be asked for at the start. Standbys do the same for all the
  matches in a trunk datagram.
- **Player order.** The inbox is opened player by player, so inputs are appended to their tick in the order that the game
  wants, at the authority and at both standbys.
- **Records in pairs** for a standby that no commit waits for. Trunk bytes fell from 155 to 140 a tick. The first heir is
  never paired, because an election goes to the longer log, and pairing by distance would send all of a dead relay's
  matches to its nearest neighbour.

**A wrong guess:** that huge pages would be the large gain. They were worth 22% before, and 5% once the misses overlapped.

**Not built:** prefetching across a batch of datagrams without an inbox. It hides the first miss of each datagram, but the
chain from link to room to seat to ledger is five loads long, and it is still walked ten times a tick.

**A second round** prefetched the open ticks' inputs, a standby's next sixteen rows of verdicts and the log's tail: from
20.9 to 19.3 µs (medians of four, on a busy Xeon). Prefetching into the second-level cache only made no difference (19.4).
