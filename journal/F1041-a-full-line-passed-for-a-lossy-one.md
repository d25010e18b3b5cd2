# F1041 (narrowed): a player's full line passed for a lossy one

**Found by** `WholeWorld.ALineThatViewsFill*`, which failed on 9 of 16 other seeds.

**How it shows.** Frames keep the line's buffer full for good, and the world's larger parts seldom fit in. The loss also moves the match for nothing, as in K23, and each move begins the fetch again.

| Cause | Fix |
|---|---|
| A client reports loss 24 datagrams at a time, so a trial of a lower rate was judged by what went before it. | A trial in which the round trip has fallen goes on, at a lower rate. |
| A small buffer loses 10 to 20% behind a queue of under 60 ms. Neither sign alone began a trial. | Behind half the target queue, a third of the usual loss begins one. |

| Seconds to fetch 150 kB, simulated: mean and worst of 6 or 8 seeds | Before | Now |
|---|---|---|
| 200 kbit/s, 38 ms each way | 61, over 90 | 21, 21 |
| 230 kbit/s, 10 ms | 40, over 90 | 17, 17 |
| 260 kbit/s, 60 ms | 38, over 90 | 18, 30 |
| 280 kbit/s, 100 ms | 58, 66 | 29, 64 |
| 290 kbit/s, 20 ms | 39, 64 | 14, 15 |
| 260 kbit/s, 2 kB of buffer | 33, 48 | 33, 63 |
| 200 kbit/s, 1.6 kB of buffer | 61, 81 | 46, 56 |

Wide lines that lose 15 to 30% fetch as fast as before, with as many frames.

**What failed.** Judging every trial twice slowed the fetch on lossy lines by up to a third. Leaving out a frame ahead of each part cost them up to a fifth of their frames. Freezing the base round trip during loss helped some lines and hurt others.

**Left.** Where the buffer holds about one datagram, or the first round trips were already queued, no queue shows. The story at 260 kbit/s and 60 ms still fails on 3 of 16 seeds, where it failed on 5. That at 200 kbit/s fails on none.

**Tests.** `WholeWorld.F1041*`. The first two were seen to fail before, and the third is expected to fail.
