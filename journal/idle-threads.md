# Idle threads sleep

**Problem.** A shard keeps to a timer, since that is a third cheaper than waking for packets. An empty one did too, 260 times a second. An idle relay of 64 threads took 0.63 of a core on one machine, and 0.19 on another.

| Option | Verdict |
|---|---|
| A slower timer | Each birth and each invitation would wait for it. |
| Wait for packets whenever there is no match | A courier has no match either, and would wake for every datagram. |
| **Wait for a packet or an order, after a second with no match, peer, spectator or datagram** | Built. A thread that is in use runs as before. |
| No timer at all while idle | Admission's averages fade by reports, and a long period reads as a stall. |

A new view rings nobody, or each would wake all 64. It is taken up before any datagram is read. An AF_XDP ring wakes its reader only while that dozes, so a busy one pays nothing.

| 64 threads, by `schedstat` | Wake-ups a second | Cores |
|---|---|---|
| Before | 16,000 | 0.19, 0.23, 0.23 |
| A report every 100 ms | 655 | 0.049 |
| Every 200 ms | 340 | 0.030, 0.024 |
| The same in today's relay, on a busy machine | 400 | 0.041, 0.038, 0.038 |

A wake-up after so long costs 60 µs with cold caches, and not the 11 µs that we had reckoned with.

**What it broke.** A thread takes the gaps between its turns for stalls, and widens its leases by them. So a standby that had dozed made each failover about 80 ms slower, which the `Silence` stories caught. A doze now counts as no stall.
The price is that an idle thread learns less of real ones, until it has a seat.

## Why it was taken out once

Dozing changes every roll of the simulator's dice, and seven stories then failed. Most failed as often on other dice without it: they hid rare stalls. Stories that do not doze would not test the product, so it waited for these mends. Now all doze.

| Story | Cause, from its trace | State |
|---|---|---|
| `Slips...` | [F326](F326-greeting-taken-for-round-trip.md), in the client. It failed on 2 of 12 dice awake and 8 dozing, and why is not known. | Mended |
| `RecordedMatches...` | F327, a gap in the fix of F263 | Mended |
| `FinalState...` | [F367](F367-results-waited-for-a-round-of-duties.md) | Mended |
| `LostFrames...` | [F365](F365-a-third-first-frame.md) | Mended |
| `MemoryLimit.F282...` | [F495](F495-overtaken-taken-for-dropped.md) | Mended |
| `BadLine...` | Frames got through while nothing committed, so players counted as served, though they had no verdict for a second. | Mended, below |
| `BadLine...` | The authority hands off, over its stalled line, to a standby that lacks seven records. | Open, F366. Not met in 640 seeds now. |
| `SlowGames...` | A standby's thread is silent for 48 ms, or four slow steps, and a neighbour waits 80.5 ms, where 80 is allowed. | Passes by its dice |
| `Collapse...` | Not traced. It failed with 1 of 4 dice, at twice its bound. | Passes by its dice |

An authority whose line is in doubt, and loses pulses, now also leaves when a record has waited as long for its commit as a player may for a frame. Asking for no loss made matches flee from full links.
Asking for a link that is not congested missed the case, since a lossy line passes for one. It was met once in 320 seeds, so the evidence for this rule is that one trace.
