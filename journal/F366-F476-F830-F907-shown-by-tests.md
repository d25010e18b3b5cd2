# F366, F476, F830 and F907 are open, and now have tests

Each showed only on some seeds, and any change of traffic draws those again. So each test goes on to another seed until one fails, and has seeds enough that it will.

| Id | What shows it | How often |
|---|---|---|
| F366 | The authority's line loses a fifth and stalls for 600 ms, with seats 100 to 144 ms apart. Play stops for 1.0 to 1.3 s, in a handoff or a takeover | About one run in 100 |
| F476 | One match's mesh has lines of 1.2 Mbit/s, which are cut to half of its traffic for 2 s. After 8 s it sends a quarter more than before, or up to 57% more | 20 runs of 60 |
| F830 | Every link is halved for 4 s. From 0.5 to 1 s after that, the slowest player is behind an entry relay, and gets 2 to 6 frames a second. In the next half second it gets 10 to 22 | 8 of 8 |
| F907 | Probes for bytes meet an allowance of datagrams. They lose 1 to 1.6% of all datagrams, or take it for a limit of bytes | 6 of 24 |

**F366** did not show with seats 45 to 75 ms apart, in 300 runs each of ten rhythms of stalls. Nor did it when the line was cut for 600 ms just as the handoff began. No fix was tried.

**F476** is probably the probes' padding, as [F620](narrow-links-again.md#what-is-left) is. Seed 2764 of `--world` now draws other faults and passes, as do the seeds from 2000 to 4999.
In 0.6.0's trace of it, a second near the end has about the frames' bytes and the messages of a second before the fault, while 2.6 times the bytes are sent. Only padding is in no trace. No fix was tried.

The attempts at the others are in [F830](F830-a-trial-after-the-link-is-back.md) and [the fixes that were tried](link-fixes-tried.md).
