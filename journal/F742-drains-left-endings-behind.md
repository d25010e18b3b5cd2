# F742: drains left the last endings behind

**Found by** a tester's `storage/new-disks-lose-endings`, whose feed lost over half of 12,000.

**Cause.** Repair does not carry the endings of expired results, and only a stand-in keeper had to read a leaver's log.

**Fix.** Some relay that stays must reach the end of our log by a pull that began after our question. The keepers are asked, since they have nearly all of it, and also the first relay left with their slot, since keepers read every log.

**Cost.** See [the design](drain-proof.md#what-it-costs).

**Tests.** `DrainProof.CoversEndingsThatHaveNoResult` failed without the fix. The script holds.
