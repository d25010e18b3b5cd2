# F75: a spectator with a longer delay than the first had to wait

**Found by** the independent test of the clients, from reading the spool.

**How it showed.** A live spectator watched from the creation. One with a delay of 14 s, who came 15 s later, waited 7 s and missed the start, though the manual says that later ones start at once.

**Cause.** A spool was trimmed to the longest delay asked for so far.

**Fix.** It keeps the longest delay that a ticket can have, with fewer keys the older they are. That surplus must never cost a spectator who is already watching, so it is given up, oldest first, once a spool or all of a thread's have reached half their bound.

**Cost.** Memory: a watched match of Skyline Brawl comes to about 4 MB on each seat where it took 50 KB, and up to 128 MiB a thread in all. Past that the wait is back, which is soon for a state of megabytes.

**Tests.** `LaterSpectators.StartAtOnceThoughTheFirstHadAShorterDelay`, which was expected to fail until now. `ASpoolDoesNotGrowWithTheMatch` required the very trimming that was the bug. It now looks after 600 s, and allows a tenth where it allowed a third.
