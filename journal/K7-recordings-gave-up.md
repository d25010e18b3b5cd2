# K7: recordings were not synced, and several duties had time limits

**Found by** the project's own documents, and shown by the test of known bugs (`k7-power-loss-costs-recordings`, `k7-recording-loses-end`).

**How it showed.** A loss of power at two sites cost recordings that had been downloaded whole. Pieces that no home took were dropped, and nothing was mended while any home was down.

**Cause.** `synchronous = NORMAL`; an outbox that knew only homes; and a mender that took every absence for a short one.

**Fix.** Each commit is synced, and pieces still share one every 100 ms. A piece that no home takes goes to its seat's own disk, from which a sweep takes it on. Mending waits only
for one of a match's first two homes, and for five minutes at most.

**Cost.** Up to ten syncs a second on a home, and new copies of its share when a relay stays down for over five minutes.

**The end.** A recording lost its end if the two seats that saw it crashed at the save, because the last piece was cut only after the save. The authority now cuts it when the conclusion commits, so it
leaves with the result. The two homes that it is offered to may be those very seats, so the other homes get a spare. They hold it in memory as a standby does, ask after two seconds, and nearly always drop it.
That costs up to three more pieces on the trunks for each recorded match.

I dropped two designs on paper. Making the result wait for the piece breaks the promise that results never wait for a recording. A third copy on disk would leave fragments that count as recordings.

**Still open.** The end is lost if no home but the two that crash gets its datagram. The result and the piece go to different files, so only a result that waits for the piece could rule that out.
`RecordedMatches.KeepTheirEndThoughTheOnlyTwoRelaysInReachCrashAtTheSave` is expected to fail.

**The attempt that failed.** I built that wait: a recorded match's result was held back until its pieces were on some disk. The test above then passed. But `Recordings.AreFinishedByASeatThatOutlivesTheOthersAtTheEnd` failed, for want of its result:
two seats crashed 100 ms after the end, when it would have been on its way to the homes. So the wait risks a result to keep a recording, and a hung `recordings.db` would hold up every recorded match's result. A wait with a limit is this bug again past the limit.
Nor can the pieces go into the result's own commit as things are: a result never changes, and seats cut their pieces at different records.

**Tests.** `RecordedMatches.GetTheirSecondCopyBackWhileAnotherHomeIsDown`, `Absences.OfAHomeHoldUpMendingForMinutesOnly` and `Refusals.ByEveryHomeLeavePiecesOnTheSeatsOwnDisks`.
Only the script shows the sync. `KeepTheirEndThoughTheTwoSeatsThatSawItCrashAtTheSave` shows the end.
`Recordings.StandbysSupplyWhatAnAuthorityTookWithIt` destroyed every authority that cut a last piece. The first now dies before the save, so it has a successor, and the test destroys only the first.
