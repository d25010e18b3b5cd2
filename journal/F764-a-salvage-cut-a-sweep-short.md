# F764: a salvage cut a sweep short

**Found by** a tester's `storage/salvage-cuts-drain-short`, which lost over 130 of 900 recordings.

**Cause.** A sweep pages by row number, and a salvage numbers from 1 again.

**Fix.** After any loss on its own disk, and when a salvage ends, a drain lists everything again. So does mending, after a loss amid a sweep. Paging by id would not have been enough, since a salvage can bring rows in behind the sweep.

**Cost.** See [the design](drain-proof.md#what-it-costs).

**Tests.** `DrainProof.BeginsAgainAfterASalvage` failed without the fix. The script holds. No test is aimed at the same fix in mending.
