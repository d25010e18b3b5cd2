# F12: one live copy outvoted any number of expired marks

**Found by** the independent tests of the operator's tools (`backup-revives-expired-results`) and of results (`shorter-retention-needs-all`).

**How it showed.** A restored backup brought expired results back. With one relay on a longer retention, they flipped between 200 and 410.

**Cause.** A look-up answered "saved" on the first settled copy, whatever the other homes said or were about to say.

**Fix.** Two expired marks now outweigh a copy. So a look-up that has found a copy waits until two marks are no longer possible among the homes that are up, for 1 s at most.
A copy from the last second or two does not wait.

**What I did not do.** Erase the live copy. Repair copies marks, so two of them may come from one relay's mistake.

**The second fix.** The copy was still given out while fewer than two homes with marks answered. Now each relay keeps, in `layout`, the latest date that has ever been due, and repair passes it on.
A copy that old is given out only once two marks are impossible among all its homes, up or down. Otherwise the answer is `unavailable`. Under a steady retention no live copy is that old.

I dropped, on paper, expiring copies by that date. A calendar that was wrong for a moment would then go on destroying results. As it is, such a date costs only availability, and one in the future is discarded.

**The third fix** was that of [F123](F123-backups-outnumber-marks.md). It needed no second mark, so it held with two homes, but it is undone.

**What was still wrong,** until [the mesh file took the date](expiry-in-the-mesh-file.md). A mesh of two homes, where `Expiry.ABackupBringsNoResultBackInAMeshOfTwoHomes` is expected to fail. And a restored relay that has reached none that knows. Its disk and its file are then exactly those of a relay that was restored after every other disk was lost, with nothing expired, which is
what a backup is for. No rule can give the result out in one case and not in the other. `Expiry.ABackupBringsNoResultBackBeforeItsRelayHasReachedAnother` is expected to fail.

**A fourth attempt** let one mark outweigh a copy that old. It cured the mesh of two homes, but [denied saved results](F123-backups-outnumber-marks.md), since one home alone can empty a result by mistake. It was left out.

**Cost.** Reading an older result takes the round trip to the fourth-nearest of its five homes, and not to the nearest.

**Tests.** `Expiry.ARestoredBackupBringsNoResultBack`, `...WhileOtherHomesAreDown` and `Expiry.AShorterRetentionHoldsOnceFourSitesOfFiveHaveIt`.
