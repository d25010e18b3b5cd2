# F701: a relay with a sick disk drained with 0

**Found by** testers' `upkeep/full-disk-drain-loses-results` and `storage/sick-disk-drain-loses-results`. Most saved results were lost with the third disk.

**Cause.** After any failed job or a hang, the hand-over assumed that the other homes had everything, though they said that they had not.

**Fix.** That excuse is [gone](drain-proof.md). A full disk is read and handed over like any other. One that cannot be read for 10 s ends in status 1, and so does a damaged file with unread pages, once the rest is handed over.

**Cost.** See [the design](drain-proof.md#what-it-costs).

**Tests.** `DrainProof.IsWaitedForBy...`, `IsNotToBeHad...` and `NorWhileADamagedFile...` failed without the fix. Both scripts hold, also with `salvage`, `sectors` and `dead`.
