# F974: with HTTPS, backends' connections were closed below the limit

**Found by** a tester, with `tls-api-drops-idle-backends`: 257 to 513 of 7,800 were closed, where 8,192 are promised.

**Cause.** Each thread has a share of the places, and they accept unevenly. The first to fill made way, though the others had room.

**Fix.** The threads count their connections together. A backend makes way only when all are full, and a full thread meanwhile leaves newcomers to the others.

**Cost.** One atomic count for each connection.

**Test.** `Daemon.F974*` failed without the fix.

**A remainder,** from a tester's `warm-pool-closed-below-limit`: a pool that was opened before its first calls lost over 2,000 of 7,000, since connections with no token yet still went by their own thread's share.
They now make way only within a second of all threads being full. In a flood, all are full only for moments, so a stricter rule would leave one thread with every newcomer. `Daemon.F974Nor...` failed without the fix.
