# K7: recordings were not synced, and several duties had time limits

**Found by** the project's own documents, and shown by the test of known bugs (`k7-power-loss-costs-recordings`, `k7-recording-loses-end`).

**How it showed.** A loss of power at two sites cost recordings that had been downloaded whole. Pieces that no home took were dropped, and nothing was mended while any home was down.

**Cause.** `synchronous = NORMAL`; an outbox that knew only homes; and a mender that took every absence for a short one.

**Fix.** Each commit is synced, and pieces still share one every 100 ms. A piece that no home takes goes to its seat's own disk, from which a sweep takes it on. Mending waits only
for one of a match's first two homes, and for five minutes at most.

**Cost.** Up to ten syncs a second on a home, and new copies of its share when a relay stays down for over five minutes.

**Still open.** A recording loses its end if the two seats that saw the end crash at the save. The last piece is cut only when the log closes. I did not try the fix, which is to cut it
when the conclusion commits. That leaves a window too, unless the result waits for the piece.

**Tests.** `RecordedMatches.GetTheirSecondCopyBackWhileAnotherHomeIsDown`, `Absences.OfAHomeHoldUpMendingForMinutesOnly` and `Refusals.ByEveryHomeLeavePiecesOnTheSeatsOwnDisks`.
Only the script shows the sync. `KeepTheirEndThoughTheTwoSeatsThatSawItCrashAtTheSave` is expected to fail.
