# F1511: a wait for the core, amid the reading, passed for a swamped thread

**Found by** [pausing a busy relay 200 times](F1211-timely-inputs-that-nobody-had-traced.md) on crowded cores, after the fix of [F1300](F1300-a-pause-passed-for-reading.md). It still thinned, and 340 timely inputs lost their ticks. No socket was ever full.

**Cause.** Reading is timed by the clock on the wall. F1300 leaves out one long turn, and its story has the thread wait only between turns. A real thread also loses its core inside its reads, in period after period.
A build that printed the governor's figures showed these periods, in each of which it thinned:

| Period, ms | "Reading", ms | Datagrams read | Share of its time that it waited for the core |
|---|---|---|---|
| 108 | 44 | 194 | 0.90 |
| 378 | 290 | 458 | 0.90 |
| 107 | 41 | 220 | 0.93 |

200 datagrams are about a millisecond's work.

**Fix.** The reading counts only for the share of the period's waking time in which the thread ran, which the host measures already. It counts in full if every turn of the period read 2,000 datagrams, since the socket is then filling.

| Option | |
|---|---|
| Only the discount | A thread with a quarter of a core would never thin, under any flood. `Swamped.OneThatSharesItsCore...` fails with it |
| The thread's CPU clock, against the CPU time that it had | Not built. Reading is near 30% of ordinary play, so a starved thread would still drop inputs with an empty socket |

**Measured** side by side on the same two cores, beside other trials, spinning processes and then 192 more relays. Each is one run.

| | Pauses | After which it dropped | Timely inputs that lost their ticks |
|---|---|---|---|
| Before | 101 | 49 | 744 of 27,794 |
| After | 116 | 0 | 0 of 57,372 |

The kernel counted 37 or more drops between the pauses of the second run, which I did not trace. Two milder pairs of runs, of 108 and 87 pauses, dropped nothing with either build. One had 40% of each core taken in bursts.

**Cost.** An addition for each batch and a comparison for each turn. A thread that shares its core, and is behind with a short queue, no longer saves the work of up to 65% of its datagrams. That loss was not measured.

**Test.** `Swamped.F1511*` thinned 1,342 datagrams without the fix.
