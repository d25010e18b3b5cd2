# F743: a drain trusted an old sweep

**Found by** a tester's `storage/drain-trusts-old-sweep`, which lost 22 of 120 recordings.

**Cause.** One clean sweep cleared the debt for good. So did one `done` for results.

**Fix.** Those that are counted on are [asked until the exit](drain-proof.md). To clear the flag whenever a relay comes, goes or confesses was dropped on paper: that news may be lost or late, and in a large mesh some relay always flaps.

**Cost.** See [the design](drain-proof.md#what-it-costs).

**Tests.** `DrainProof.OfRecordingsIsVoid...` and `IsVoidIfAKeeperLosesAnything...` failed without the fix. The script holds.
