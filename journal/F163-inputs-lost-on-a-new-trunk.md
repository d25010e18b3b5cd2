# F163: an input that is passed on over a new trunk can lose its tick

**Found by** the simulator's check of the window, in four seeds, and named by an independent review of the excuse that it was then given.

**Cause.** Since [K35](K35-recorded-trunk-datagrams.md), a relay that has restarted cannot tell a peer's datagram from a recording until it has greeted that peer. It drops what comes in that round trip. The input has reached it, so the promise of the window applies, but only its next copy is read.

**Not fixed.** The sender could keep such datagrams and seal them again after the greeting, but they would still come a round trip late. Believing their first time of arrival would need the receiver to remember what it refused. Neither was tried. The hole that K35 closed was worse.

**A wrong turn.** This was first written into the promise as an exception. A weaker promise is no fix, so it is a known issue.

**Test.** `Trunk.WhatWasSentToARestartedReceiverArrivesOnceThatHasGreeted` is expected to fail. The simulator excuses only that round trip.
