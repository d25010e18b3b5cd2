# F283: seats were refused while their relay had memory

**Found by** a story. After the loss of a site, 14 of about 90 matches lacked a seat.

**Cause.** Each thread had an equal part of its relay's memory, and a match's thread is fixed. Among relays of unequal threads the parts fill unevenly: four threads were asked for 2, 3, 7 and 8 seats.

**Fix.** The threads keep one sum. A thread adds a seat to it before it looks, so two cannot take the same room. Beacons tell the relay's room, where they told that of its roomiest thread and others multiplied it.
Dealing the parts out again at each report would be late just when a site is lost, and could overbook between two reports.

**What is left is a smaller relay.** Ten matches of the story still lack a seat. A thread takes 12 MiB by itself, so the relay with four holds 20 seats and the others 24 to 26, and all its 20 are taken.
To refuse what the smallest of four sites could not seat would make them hold less than the other three alone, which `OneSmallRelayAmongLargeOnes...` forbids. The manual says so.

**Tests.** The story asked for no lack at all. It now asks that of machines which have those 12 MiB a thread more. `MemoryLimit.F283...` has the old machines, and allows only the lack for which there is no memory. Both fail without the fix.
