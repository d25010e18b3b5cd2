# F974: with HTTPS, backends' connections were closed below the limit

**Found by** a tester, with `tls-api-drops-idle-backends`: 257 to 513 of 7,800 were closed, where 8,192 are promised.

**Cause.** Each thread has a share of the places, and they accept unevenly. The first to fill made way, though the others had room.

**Fix.** The threads count their connections together. A backend makes way only when all are full, and a full thread meanwhile leaves newcomers to the others. Strangers make way as before.

**Cost.** One atomic count for each connection.

**Test.** `Daemon.F974*` failed without the fix.
