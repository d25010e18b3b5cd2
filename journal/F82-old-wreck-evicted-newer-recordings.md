# F82: salvaging an old wreck evicted the recordings made since

**Found by** the independent test of the fix for F4, which caused it.

**How it showed.** A relay was upgraded with a wreck of 0.4.0 in its folder. It kept the wreck's recordings, and evicted all 20 that had been made since.

**Cause.** 0.4.0 counted writes from 0 in each file. The salvage copied the wreck's counts, which were the higher, so its recordings passed for the newest.

**Fix.** Such counts are moved below zero, in their order. Dates by the calendar (F70) are kept. Nothing else was tried, and it costs nothing.

**Lost lengths.** If every row with a recording's length was lost, it was incomplete though all its pieces were saved. The length is now [found in the pieces](F236-F240-reordering.md#f236), after a salvage or a start.
Only the last nine are searched, since a match that is being played has no length either. `EarlierEnds.F82*` failed without that.

**Test.** `Recordings.ThoseOfAnEarlierReleasesWreckAreEvictedBeforeAnyMadeSince`.
