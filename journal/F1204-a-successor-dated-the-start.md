# F1204: a successor with a lagging clock dated a match's start

**Found by** a tester's checker, in seeds 4007 and 4017, and then with `slow-trunk-misdates-start`. After a takeover over trunks that had grown 2.5 s slower, `started_at_s` was 2 to 3 s late, for good.

**Cause.** The start was logged only at the clock's first slip or at the end, by whoever led then. A successor's clock lags by its trunk's delay.

**Fix.** An authority logs the start as soon as it has a date that the sites agree on, which is normally in the first record. Without one it waits as before, since a later date may be agreed.

**Cost.** About ten bytes in each snapshot.

**Test.** `RefereeTest.F1204*` failed before the fix.

**What the fix broke.** A tester set a lone relay's calendar right during a match (`set-clock-starts-after-end`), and the start was then an hour after the end. 0.6.0 gave both rightly, unless its clock had slipped.
So whoever leads when the agreed date steps by over 30 s moves the start with it. `RefereeTest.F1204TheStartFollows*` failed without that. A step during an election is missed.

It was 2 s at first. But the agreed date dips by the trunks' delay, and the next tester made them 3.5 s slower (`slow-way-in`): the dip fell in an election, the way back was added, and 12 of 12 starts were late.
`RefereeTest.F1204ButNot*` failed then. After a smaller step the start keeps the date that was agreed at the time.

A match that ended in the very tick of a step still began after its end (`end-at-a-step`, 7 of 320), so the conclusion looks too. `RefereeTest.F1204EvenInTheLastTick` failed before.
