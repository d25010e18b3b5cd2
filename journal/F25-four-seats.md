# F25: five seats on four sites made groups of four

**Found by** the independent reading of the code, and shown on real relays. Two deaths lost 12 matches of 12 with `seats = 5`, and 7 with `seats = 3`.

**Cause.** A group had the lesser of `seats` and the number of sites. Four seats need three for a majority, so half of them dead is too many.

**Fix.** `seats_on` turns four into three, for the mesh and for a match that is limited to four sites. The same mistake was in a
mesh of five sites with one down, where a new group grew to four. Such a group now asks for a fourth seat only together with a fifth, and
its creation does not wait for one.

**Cost.** None in safety. A group of five that has lost a seat keeps its five, the dead one among them, as before.

**Tests.** `Survival.OneHalfOfFourSitesPlaysOnThoughFiveSeatsWereAskedFor`, which was expected to fail until now, and
`Whole.AGroupOfFiveWithFourSitesUpHasThreeSeatsUntilTheFifthReturns`, which was written with the fix.
