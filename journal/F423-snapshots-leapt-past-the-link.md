# F423: new seats' snapshots overflowed the link

**Found by** a fleet in which one site replaced some 800 seats at once.

**Cause.** Until it had met a limit, a thread sent snapshots at up to 12 MB a second. In a story of 48 matches that overflowed the buffer before any evidence came.
The leap in delay then hid the link's rate: a relay took 480 kB a second for its limit, about two fifths of the truth, and thinned frames to that.

**Fix.** A thread that sends over 250 kB a second begins snapshots at half of the room that it has proved, or 500 kB a second, and doubles that in about 100 ms.

**What failed.** The same on idle threads slowed large creations and spectators' keys behind long trunks, so those are left to their trunks' windows.
At first a large creation's own headers made its thread count as busy, and one of four such creations got 503 on 26 of 96 seeds, where it had on 14. A thread is now judged only while it sends little bulk, and the same 14 fail as before (F157).
`LargeBirths.F423...` has two of the seeds that failed in between. The table is from before this. Now three of its eight seeds wait 100 to 172 ms.

| Eight seeds, from 0.3 s after a site's death | Before | After |
|---|---|---|
| Runs in which a link dropped datagrams | 4 | 0 |
| Longest wait for a confirmed tick, in the first 0.4 s | 160 to 236 ms | 48 to 80 ms |
| The same in the first 2 s | 160 to 240 ms | 48 to 200 ms |
| Handoffs, in all | 1 | 3 |
| Every match is whole, from the death | 4.3 to 6.8 s | 3.7 to 5.6 s |

**Cost.** On a busy thread with a wide link, the first snapshots of a burst leave more slowly, for some tenths of a second.

**Left.** In four of the eight, play still waits 136 to 200 ms, about 0.4 s later than it did. That is probably when the snapshots reach the link's rate, but it was not traced.
The story never showed the fleet's whole second, and the fleet was not run again.

**Tests.** `Bursts.F423SnapshotsForAllMatches...`. With the ramp switched off, its scenario and seed waited 236 ms and dropped 91 datagrams. `Bursts.F423NorDoThey...` is expected to fail.
