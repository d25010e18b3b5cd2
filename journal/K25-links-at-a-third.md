# K25: matches stall while every link is at a third of its traffic

**Found by** the project's own trials of [full links](full-links.md), and shown by the independent test of known faults (`k25-links-at-a-third`).

**How it shows.** Four relays lead 16 matches of Skyline Brawl, and each link is cut from 412 to 138 kB a second, with 100 ms of buffer. No player gets a frame for the whole 15 s. Play is back within a second of the links.

**Cause.** The trunks' payload alone is 80 to 130 kB a second, before headers. So both directions stay full, a round trip takes 240 ms, leases lapse, and clients that hear nothing send more.

**Tried, and undone.** Each was one run on real relays.

| Change | Takeovers at one relay | Frames |
|---|---|---|
| None | 6 | None |
| `Hold` for as long as the authority keeps office, to players heard in the last 2 s, and frames paced down to 4 kB a second | 1 | None |
| The same, with repairs at 5% of the link, and snapshots at 2 kB a second | 0 | None |

I had guessed that the clients' alarm was the whole cause, as it was at a half. Holding them ended the elections, but the link stayed full. The log would have to shrink, by putting several ticks into one record, or some matches
would have to stand still so that others could play. Either is a new design. The longer hold would also keep players at a relay that has been replaced.

**Test.** `BadLines.MatchesPlayOnWithEveryLinkAtAThirdOfItsTraffic` is expected to fail.

## A second try

The test's mesh of six small matches stalls even at half. Its trace shows a collapse: each lost record is sent again with all behind it, so appends took 180 kB/s where they had taken 15, and the relays lost their
links' limits altogether. Four matches were also handed off within half a second, to relays that were no better off. Two seeds each, with links narrowed for 8 s:

| Change | Longest wait at half | At a third |
|---|---|---|
| None | 8 s | 8 s |
| 1. Repairs at a tenth of the link, and floors of 2 to 4 kB/s for repairs, snapshots and frames | 8 s | |
| 2. A limit is never given up as futile | 8 s | |
| 3. No handoffs for trouble | 7.5 to 7.9 s | |
| 4. Support, `Hold` and the wait for commits last 2 s | 8 s | |
| 1, 2 and 3 | 7.5 to 7.9 s | |
| All four, and pulses every 60 ms | 1.6 to 2.1 s | |
| The same, with no echoes and fewer routes | 1.3 to 2.0 s | 8 s |

So at a third nothing helped: appends and the gaps that they earn still filled the link. At half it took all of them, and each takes away a defence against one bad line or a dead authority. None was kept.

Ten real relays with 30 matches, on four cores, had every line cut to 0.8 Mbit/s for 10 s, from a mean use of about 2.6. Nobody played for 10.3 s, and there were 31 takeovers. The checker found no violation in 271,000 inputs, though it
could not judge when 35,000 had arrived. All 30 results were saved, and no frame was late 1.5 s after the lines were back.

## Mended for full matches

Both tries had guessed at the traffic. Counted by kind, one real relay with 138 kB/s sent 45 to 130 of repairs, 25 to 55 of routes, and next to no frames. The log itself was 20, so the cause above was wrong for
this mesh: it fits. The runs are those of the first table, and count the players of 160 who waited over 2 s.

| Change | Frames a second | Players | Longest wait |
|---|---|---|---|
| None | 0 | 160 | 15.2 s |
| 1. Repairs at 15% of the link, and floors of 8 kB/s. 2. A repair is one datagram from the gap, since the standby keeps what followed. Two runs | 2, and 0 | 14, 160 | 3.0, 15.2 s |
| 1, and 3. A flooded relay answers no probe, and no `Where` to which it has nothing to add | 0 to 1 | 160 | 12.9 s |
| 1, 2 and 3, seven runs with various paces | 2 to 4 | 0 to 44 | 2.0 to 4.3 s |
| And frames pay their whole debt, five runs. Undone | 1 to 3 | 23 to 57 | 3.2 to 4.8 s |
| 1, 2, 3, and 4. Each frame goes to one in up to four of its players, four runs | 2 to 6 | 0 | 1.4 to 1.9 s |

I had thought that the pacer's forgiveness of debt kept the queue full. But a frame that spans 800 ms is 900 bytes, and one that spans 300 is 500, so waiting saves little. And ten of them at once are half of the buffer,
so the same players lost theirs. Turns send the same bytes evenly.

**Cost.** In the simulator, a game whose frames do not grow with their span waited 0.9 to 1.0 s at a third, where it had waited 0.7.

**Still open.** Where the inputs and the log alone do not fit, nothing changed: the mesh of six small matches stalls at half, and is back within a second of its links.

**Tests.** `Loss.OnAFullLinkWhatFollowedAGapIsNotSentAgain`. `BadLines.FullMatchesTakeTurns...` plays the turns, but held before them too: only real relays have shown their gain.
