# K13: do inputs lose their ticks inside the window under overload?

**Still open.** It was seen in overloaded trials, whose checker only infers which inputs a datagram held. The audit reads the datagrams, so it was run overloaded on purpose:
`tidewater-audit --seed 120001 --step-us 200 --episodes 6`, with five relays at `-O1` and the audit itself on two cores.

| | Inputs | Lost their tick |
|---|---|---|
| Surely inside the window, within one epoch | 130,250 | 0 |
| The same, at a takeover | 1,272 | 0 |
| Sent in time, but excused since a datagram may have been dropped (one that met both checks counts twice) | 32,943 | 0 |

Another 224 lost their tick at a takeover and may have been late, which the audit cannot settle. The overload was real: the run failed with 454 `no_room` refusals outside faults, and two waits of up to 1,163 ms.

So this one run does not show the bug. It does not clear it either: it had at most 24 matches, not the thousands that make a relay drop datagrams unread, and the trials' cases were not traced.
