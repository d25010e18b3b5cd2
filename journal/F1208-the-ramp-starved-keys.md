# F1208: a match's first spectator waited 7 s

**Found by** a tester of other fixes, with `first-spectator-waits-for-key`. With no fault, twelve matches and 100 kB of state, the first state took 7.2 s, where 0.6.0 takes 0.8 s. Three builds placed it at [F423](F423-snapshots-leapt-past-the-link.md)'s fix, so it was never released.

**Cause.** Bulk keeps 5 ms of its rate as credit. F423 began a busy thread's at 500 kB a second, which is four chunks. A supplier drops what is left of a fetch, so four came in each 200 ms, and the rate never grew.

**Tried first:** keeping the old depth for all bulk. Snapshots then overflowed the link again, and `Bursts.F423SnapshotsForAll*` failed.

**Fix.** The chunks of a fetch may run into debt, by as much as the ramp took from that credit. So they go as they did in 0.6.0, and snapshots pay it back.

**Cost.** Such a burst can hold snapshots up for a tenth of a second.

**Test.** `Bursts.F1208*` failed without the fix. The script gives 0.8 to 0.9 s.
