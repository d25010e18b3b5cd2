# K13: do inputs lose their ticks inside the window under overload?

It was seen in overloaded trials, whose checker only infers which inputs a datagram held. The audit reads the datagrams, so it was run overloaded on purpose:
`tidewater-audit --seed 120001 --step-us 200 --episodes 6`, with five relays at `-O1` and the audit itself on two cores.

| | Inputs | Lost their tick |
|---|---|---|
| Surely inside the window, within one epoch | 130,250 | 0 |
| The same, at a takeover | 1,272 | 0 |
| Sent in time, but excused since a datagram may have been dropped (one that met both checks counts twice) | 32,943 | 0 |

Another 224 lost their tick at a takeover and may have been late, which the audit cannot settle. The overload was real: the run failed with 454 `no_room` refusals outside faults, and two waits of up to 1,163 ms.

So this one run does not show the bug. It does not clear it either: it had at most 24 matches, not the thousands that make a relay drop datagrams unread, and the trials' cases were not traced.

**Shown in the simulator.** Ten matches of six players were pinned to a relay whose datagrams took 80 to 600 µs each, in sixteen kinds of overload. Half the players were 100 to 130 ms late. Up to 2,294 inputs of a run lost their tick,
yet the auditor, which knows when the socket took each datagram, found no fault in 131,000 arrivals. So what a relay reads keeps its tick.

What it does not read is the bug. A swamped shard has the kernel drop up to 65% of players' datagrams, and a late input has few copies that are in time. With 60 players who are all 100 ms late, 867 inputs were refused in 3 s, though each had left
as soon after its tick as one that was applied. That may be what the trials saw, but their cases are gone.

**Still open.** Without the dropping, such a shard falls behind without bound.

**Tests.** `Swamped.*` in `tests/stories/swamped_test.cpp`. The one about the machine is expected to fail.

## Dropping evenly

The kernel chose at random, so at 65% more than a quarter of the inputs lost their first three copies. It now chooses by the datagram's number on its link, which is in the clear (`Sieve`), and never drops three in a row.
The simulator uses the same rule. Reading everything was tried too. These are the needless refusals in the story about the machine, one run each:

| A datagram takes | Players are late by | At random | Evenly (built) | Nothing dropped |
|---|---|---|---|---|
| 150 µs | 0 ms | 138 | 12 | 168 |
| | 50 ms | 280 | 132 | 6 |
| | 80 ms | 196 | 114 | 480 |
| | 100 ms | 747 | 636 | 630, and two takeovers |
| 300 µs | 0 ms | 0 | 6 | 12 |
| | 50 ms | 395 | 228 | 6 |
| | 80 ms | 765 | 516 | 90 |
| | 100 ms | 436 | 378 | 0 |

At 300 µs every run has ten handoffs or more, so those rows say less. I expected no refusals at 100 ms, where three copies should be in time. Clients send less often once their frames are late, which may be why there are; I did not trace it.
Dropping nothing is better in some rows and worse in others, and leaves the thread falling behind until its socket overflows, which also takes the trunks' datagrams.

**Why no fix is whole.** If datagrams come faster than a thread can read them, for long enough, any finite queue loses some unread. Only reading one shows whether it holds the last copy of an input that is in time. So the bug stays open.

**Cost.** A client that sends each run in two or three datagrams can lose the same part of it for some ticks on end, where chance would have varied it.

**Test.** `SocketPort.ThinningLosesAShareOfOneKindEvenlyAndCountsIt` holds the kernel's filter to the rule. It replaces the test of the random one.
