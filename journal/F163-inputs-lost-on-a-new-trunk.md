# F163: an input that is passed on over a new trunk can lose its tick

**Found by** the simulator's check of the window, in four seeds, and named by an independent review of the excuse that it was then given.

**Cause.** Since [K35](K35-recorded-trunk-datagrams.md), a relay that has restarted cannot tell a peer's datagram from a recording until it has greeted that peer. It drops what comes in that round trip. The input has reached it, so the promise of the window applies, but only its next copy is read.

**At first not fixed.** The sender could keep such datagrams and seal them again after the greeting, but they would still come a round trip late. Believing their first time of arrival would need the receiver to remember what it refused. Neither was tried. The hole that K35 closed was worse.

**A wrong turn.** This was first written into the promise as an exception. A weaker promise is no fix, so it is a known issue.

**Test.** `Trunk.WhatWasSentToARestartedReceiverArrivesOnceThatHasGreeted` was expected to fail. The simulator excused only that round trip.

## The fix

The simulator met it again in seed 23008995, where the greeting lay in a queue for 500 ms, longer than its excuse allowed.

Both ideas above deliver the input a round trip later, and by then its tick may be closed, whatever time of arrival is believed. So it has to be taken at once, with no proof that the datagram is fresh.
An input needs none. It names its match, ticket, connection and number, and is judged only if that number is the connection's next. A recording of it is either ignored, or is the first copy of something that the player did send.

So from a datagram that may be a recording, a shard takes the run of inputs and nothing else (`Ingress::receive_unproven`): no acknowledgement, no path, no sign of life, and no join or command.
A standby keeps up to 128 such inputs for a player, and they displace none. The trunk now puts together the pieces of such a run too, since a full datagram of inputs crosses it in two.

**Wrong in one try.** Passing the whole message on as usual lets a recording keep a player present for ever. The second story fails with that.

**Tests.** `ANewTrunk.CostsNoInputItsTick` lost 4 of 59 ticks without the fix. `ANewTrunk.LetsNoRecordingKeepAPlayerPresentOrBringItBack` guards the other side.
The trunk's test asked for a repeat after the greeting, and is replaced by `Trunk.WhatWasSentToARestartedReceiverArrivesWholeButMarked`.

**Changed check.** The simulator's excuse is gone, and every input that comes off a trunk has arrived. A dismissal that is refused as a possible recording now never counts as having come, where it did once the trunk was no longer new.
