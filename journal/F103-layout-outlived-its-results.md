# F103: `layout` called a disk whole after its results were deleted

**Found by** a review of the guard, as a lead, and shown with real relays.

**How it showed.** A stopped relay's `results.db` was deleted. It then started with a file that left out a relay from which it had yet to be refilled.

**Cause.** A running store notices that its file has gone. At a start, a missing file was simply made.

**Fix.** If the file is missing at a start, `layout` is rewritten as `refilling` before the store is opened. Noting it only in memory would let a second start pass.

**What I dropped, on paper.** Distrusting the disk at every start. No relay could then be removed by restarting the others with the new file.

**Not covered.** An older `results.db` that is put beside a newer `layout`. The documented way to restore empties the folder.

**Test.** `Program.ARelayWhoseResultsWereDeletedKeepsThoseThatItIsToBeRefilledFrom`.

The independent test of the operator's tools found the same on real relays ([F106](F106-deleted-results-passed-the-guard.md)): 50 of 50 results were denied. Its script now has the edit refused.

## An older `results.db`

A start now also compares the file's [count of commits](F855-a-bad-frame-hid-the-log.md) with the note beside it. If the file is behind, or has a count and no note, `layout` says `refilling` before the store is opened.
The relay then refuses to lose those that have yet to refill it. The restore itself is not refused, since repair makes it good.

The count is not in `layout`, which would have to be synced after every save. A file that was behind counts on from the note, so a second, newer backup is caught too.

**Not covered.** A whole folder that is put back, note and all. Nothing on the machine then knows better.

**Tests.** `Program.F103...` and `SqliteStore.F103...` failed without the fix. They replace `Guard.OldResultsBesideANewerLayoutAreNoCopy`, whose mock disk has no files to compare.
