# F82: salvaging an old wreck evicted the recordings made since

**Found by** the independent test of the fix for F4, which caused it.

**How it showed.** A relay was upgraded with a wreck of 0.4.0 in its folder. It kept the wreck's recordings, and evicted all 20 that had been made since.

**Cause.** 0.4.0 counted writes from 0 in each file. The salvage copied the wreck's counts, which were the higher, so its recordings passed for the newest.

**Fix.** Such counts are moved below zero, in their order. Dates by the calendar (F70) are kept. Nothing else was tried, and it costs nothing.

**Still open.** A recording's length is only in its row of the table `recordings`. If that page is lost and no other home has the length, the recording is incomplete though all its pieces were saved.

**Test.** `Recordings.ThoseOfAnEarlierReleasesWreckAreEvictedBeforeAnyMadeSince`.
