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

**Still open.** No fix was tried. Without the dropping, such a shard falls behind without bound.

**Tests.** `Swamped.*` in `tests/stories/swamped_test.cpp`. The one about the machine is expected to fail.
