# K4: live seats gave a match up after five minutes apart

**Found by** the project's own documents, and shown on real relays by the test of known bugs (`k4-live-seats-give-up`).

**How it showed.** After 310 s of partition a match was gone for good, though none of its relays had died.

**Cause.** Silence alone ended a seat, and a partition is silent too.

**Fix.** The five minutes run only while the relay of every other seat is up, or out of the mesh file. If the group could still have formed, it would have by then.

**A rule that I dropped:** to count while a majority of those relays is up. One of them may have restarted and lost its seat, while the one that is cut off still has the deciding vote.

**Cost.** A seat whose fellow's relay never returns stays until that relay is taken out of the file, even if the match was saved without it. It counts as standing by, so
admission allows for its memory. A fault that cuts only the shards' ports, and not the control port, still ends seats after five minutes.

**Test.** `Survival.SeatsThatWereApartForSixMinutesGoOn`.

## With only the shards' ports cut

That last fault is mended by the roll call of [F88](F88-left-over-seat-held-a-drain.md#the-roll-call): a seat goes on other shards' answers, and never on their silence or on the control plane's word that a relay is up.
Test: `ANeededSeat.OutlastsSixMinutesInWhichOnlyTheShardsPortsAreCut`.
