# Idle threads sleep: built, and taken out again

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

A wake-up after so long costs 60 µs with cold caches, and not the 11 µs that we had reckoned with.

**What it broke.** A thread takes the gaps between its turns for stalls, and widens its leases by them. So a standby that had dozed made each failover about 80 ms slower, which the `Silence` stories caught. A doze now counts as no stall.
The price is that an idle thread learns less of real ones, until it has a seat.

**In the simulator** every seed dozes, and so does `Silence.CostsNoMoreAmongThreadsThatHadBeenIdle`. Older stories do not. Dozing changes every roll of their dice, and seven then fail. To tell luck from harm,
six were run with 12 other dice for the machines, both ways. The seventh, `Collapse.NorWhereTheExcessIsDropped`, was 13% over its bound, and was not.

| Failures in 12 | Awake | Dozing |
|---|---|---|
| `FinalState.ComesFromTheSuccessor...` | 5 | 5 |
| `LostFrames.FirstOnesThatOverflow...` | 5 | 4 |
| `RecordedMatches.AreWholeThoughEachSeatCrashes...` | 2 | 3 |
| `BadLine.ThatAlsoStalls...`, `SlowGames.AreSealedInPieces`, each | 0 | 1 |
| `Slips.APlayerWhoJoinsAsAMatchComesOut...` | 2 | 8 |

So four pass by their dice, and hide faults that dozing does not cause.

## Why it was taken out

Stories that run without dozing do not test the product, and they could not all be made to pass with it. So idle threads keep to their timer again. The work is on the branch `idle-sleep`.
That branch also lets a simulated doze last 200 ms, as a real one does. It had been cut to 50.

| Story | Cause, from its trace | State |
|---|---|---|
| `Slips...` | [F326](F326-greeting-taken-for-round-trip.md), in the client. Why more dice met it with dozing is not known. | Mended |
| `RecordedMatches...` | F327, a gap in the fix of F263 | Mended |
| `FinalState...` | A game's fault ends a match between two rounds of duties, so its result waits for up to 200 ms. | [Mended](F367-results-waited-for-a-round-of-duties.md) |
| `LostFrames...` | A successor's second whole frame carries a confirmed view too, and overflows the buffer at the same player. The next goes 450 ms later. | Open, F365 |
| `BadLine...` | The authority hands off, over its stalled line, to a standby that lacks seven records. Play resumes after more than a second. | Open, F366 |
| `SlowGames...` | A standby's thread is silent for 48 ms, or four slow steps, and a neighbour waits 80.5 ms, where 80 is allowed. | Open |
| `Collapse...` | Not traced. It fails with 1 of 4 dice, at twice its bound. | Open |

The last four need changes to congestion control, handoffs and the scheduler, and each such change rolls the dice of every story again.
