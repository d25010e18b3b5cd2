# What the controllers and admission cost

**Problem.** One quiet pair had given 448 matches a core over veth at 6886d02, and later builds gave 377 to 401 on another host
([benchmark.md](benchmark.md)). It looked as if the commits between had added 15% to a match.

**Measured** on one quiet Zen 3, in turn, two runs at a time on 16 cores each, with `tidewater-lab bench --medium veth --contender
tidewater --matches 200 --rounds 1 --seconds 5`. Each figure is the first try, whether or not it held the service level. One run of each pair
was sampled by `perf` for 3 s.

6886d02 gave 351, 363, 376, 380, 388 and 391, and refused nothing. Four of the six held. So **448 did not come again**, even from its own commit.

dff9697 refused creations in all six runs, so none held, and its figure follows the refusals:

| Creations refused | 173 | 266 | 576 | 590 | 1,152 | 1,417 |
|---|---|---|---|---|---|---|
| Mean live matches, of 600 | over 570 | 555 | 513 | 552 | 504 | 491 |
| Matches a core | 371 | 361 | 319 | 348 | 309 | 305 |

The medians are 378 and 334, 12% apart. The two runs nearest to the full load are 2% and 4% under the old median, and 5% and 7% under the pair just before them.

- **The players' controllers are real, and small.** `FrameStreams` and `Controller` have about 5% of a shard thread's samples, and the census 0.6%.
  `tidewater-logic-cost`, side by side on a busy machine, gave 23.0 and 23.4 µs before and 23.3 and 23.6 after, with the same bytes and datagrams.
- **The rest goes with asking for more than is admitted.** The lab asks again for what was refused, and the API thread had 223 and 275 samples in the
  two sampled runs with most refusals, against 22 to 37 before; the shards had about 5,000. The control thread had 266 to 311 against 179 to 220. What does not grow with
  the load is also spread over fewer matches. No run held the load equal, so this share is inferred.

Wrong guesses: bodies that players no longer share, the standbys' hashing, the clock reads and the link probes. None stands out in the two profiles.
Nor does a footprint overflow: it has about 470 lines in 81 of its 95 stretches.

**Changed.** The simulator's summary of 300 seeds is the same. These are samples of `tidewater-logic-cost --matches 500`, three runs of each side by side
on a busy machine:

| Change | Function | Before | After |
|---|---|---|---|
| An input is stored in the pieces that it is read back in | `Ledger::write` | 1,211 | 666 |
| The players' streams take two stretches, so that the last are fetched too | `FrameStreams::acknowledge` | 676 | 387 |
| A link that is opened outside its match's turn, one datagram in 40, is fetched at once | `open_up` and `receive_up` | 1,960 | 1,560 |
| Returning a frame's shape in place. The compiler still copied it, so it was left out | `FrameStreams::plan` | 434 | 444 |
| None, for comparison | `Sessions::take_inputs` | 780 | 764 |
| None, for comparison | `Inbox::drain`, which waits in prefetches | 5,825 | 4,557 |

**The whole is not shown to be faster.** Those runs took 27.8 to 31.0 µs before and 24.8 to 25.8 after, but six more of each took 14.9 to 24.1 and 14.9 to 23.4.
The three functions' shares of a relay allow 1 to 2% at most, and no quiet machine was free to tell.

**Left.** Waiting in prefetches is about a tenth of a shard's time, and only touching fewer lines will lessen it. The agenda's heap and the UDP checksum are about 1% each.
The benchmark should compare builds at a load that both admit, and the lab should wait longer before it asks again.
