# F12: one live copy outvoted any number of expired marks (partly fixed)

**Found by** the independent tests of the operator's tools (`backup-revives-expired-results`) and of results (`shorter-retention-needs-all`).

**How it showed.** A restored backup brought expired results back. With one relay on a longer retention, they flipped between 200 and 410.

**Cause.** A look-up answered "saved" on the first settled copy, whatever the other homes said or were about to say.

**Fix.** Two expired marks now outweigh a copy. So a look-up that has found a copy waits until two marks are no longer possible among the homes that are up, for 1 s at most.
A copy from the last second or two does not wait.

**What I did not do.** Erase the live copy. Repair copies marks, so two of them may come from one relay's mistake. Nor did I keep a horizon that never moves back, which
needs a new record on disk.

**Still wrong.** The copy is only hidden. It is given out while fewer than two homes with marks answer within the second.
`Expiry.ARestoredBackupBringsNoResultBackWhileOtherHomesAreDown` shows that, and is expected to fail.

**Cost.** Reading an older result takes the round trip to the fourth-nearest of its five homes, and not to the nearest.

**Tests.** `Expiry.ARestoredBackupBringsNoResultBack` and `Expiry.AShorterRetentionHoldsOnceFourSitesOfFiveHaveIt`.
