# F746: the homes' word about an earlier silence dropped a seat

**Found by** a tester, with `reseated-seat-gives-up`. It lost 4 to 11 of 200 matches in each run.

**How it showed.** A seat was cut off for 20 s, replaced, and seated again. At its next 3 s of silence it went, so one death lost the match.

**Cause.** Between the invitation and the snapshot, the homes said that the match played on without it. That set `Seat::left_over_`, which nothing cleared.

**Fix.** The flag lives in the `RollCall`, which lasts for one silence. A seat that an authority has just asked for has no roll call, and heeds none.

**The same mistake elsewhere.** `spare_` was in the roll call already. `dismissed_` ends the seat in the same turn. `copies_` and a closed log stay true for good. `Seating::unheard` did outlive its seat: see [F822](F822-dismissed-seat-was-recalled.md).

**Cost.** None.

**Test.** `LongFaults.ASeatThatHasReturnedOutlastsItsNextCut`. It fails under the wrong rule `left-over-for-good`.
