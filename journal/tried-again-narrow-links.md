# Trying the trunks' rate, game processes and the launch's terms again (F1925, F1926)

Somebody who wrote none of them tried [the bound on a player's wait](a-wavering-queue.md), the placing of matches by a second of jobs (7a2740b0), and two changes to checks.
"Today" is 80c921b0, and "before" is 5782fb59. The runs had eight cores of a crowded machine, and small runs or builds shared them at times. Each figure is one run.

## `narrow-links` misses, and did so before (F1926)

These have all 160 matches, with a pause of 2 s. None broke a promise, and no stall was over 346 ms.

| Relay | Frames a second missing (4 allowed) | Later traffic over steady (1.2) | Moves a match (0.75) |
|---|---|---|---|
| Today, three runs | 11.3, 11.5, 11.9 | 1.25 | 0.26 to 0.28 |
| Before | 11.3 | 1.25 | 0.26 |
| 0.7.0, under today's lab | 10.8 | 1.25 | 0.77, and shared stalls until the end |
| Today, with no fault | 0.03 | 1.005 | 0 |

So the bound on the wait is not the cause, and neither is the crowded machine alone. The paused relay's 42 matches are taken over, and at most one is handed off in the 26 s that remain. The other three links stay full.
Five and ten seconds after the pause, that relay led nothing, and gave its link's limit as 134 and 92 kB a second, which was just what it used. The link carried 4.8 MB.
At fifteen seconds it had no limit, and still led nothing. The false limit probably keeps matches away at first. Why it arises, and why none comes afterwards, was not traced.
The same script [once passed twelve times of twelve](false-limits.md).

## A narrow trunk to an entry relay

Four relays led 14 matches, and all players came by one entry relay. For 15 s of 26, what the relays sent to it passed a token bucket. Players' own packets did not.

| Share of the steady traffic, and buffer | Waits of a second, before | Today | The longest, before | Today | Dropped, before | Today |
|---|---|---|---|---|---|---|
| Half, 15 ms | 9 | 3 | 13.9 s | 3.2 s | 38% | 15% |
| A quarter, 100 ms | 15 | 16 | 15.2 s | 15.3 s | 47% | 53% |

So F1921 shows on real relays too, and is no worse. At a quarter, some players wait for as long as the trunk is narrow. Nothing was lost.

## The other scripts

| Script | Today |
|---|---|
| `packet-limit` | Held, with no stall and 0.12 moves a match |
| `trunk-fanout` | Held, with ratios of 0.94 to 1.03 |
| `gray-machine`, network and wires | Both held, with first waits of 852 and 588 ms. On the slow machine's wires the longest wait was 1.5 s |
| Only a narrow link, and only stolen time, on the network | Both held, with first waits of 637 ms and none |
| Two gray among eight, on the network | **Missed,** with a first wait of 3.9 s. The six longest all had both gray machines among their seats, which is F1471. Every other term held. The earlier build's run did not set up |
| A file transfer (F1302), and a slewed clock (F1309) | Both held |

## A game that hangs or turns slow

One relay was the pin of 60 light matches with bots. Eight more of the same build came 1.5 s apart: four hung, and four took 5 ms for each step from some tick on. Each build had one core for its four relays and the bots.
Neither had a wait of 250 ms, and both convicted four matches. Verdicts took 46 ms extra at the 99th percentile and 110 at most, against 48 and 87 before. Both had 79.6% of frames on time, and there were 8 handoffs for 5.
That is no clear difference. A build whose matches all turn heavy at once was not tried.

## The checks

**The house and the shard's heap.** 869aa3c3 undoes e89cd95f exactly, and those tests are the same as before, byte for byte.

**Cut summaries** are as strict. Unlisted waits are still counted, and only their own host can explain them. Times are rounded up, and a summary that drops moves misses the terms.
Counting frames by the second can shift `recovery_ms` by a second, but no term reads it.

**Going home had become laxer (F1925).** A match had two homes, so it could go to the relay that it prefers and back to its first authority, between sound machines, and the terms held. Before, the first move was needless.
Now no move from the preferred relay leads home, unless that relay also led first. A full region's records give the same counts under both rules.
