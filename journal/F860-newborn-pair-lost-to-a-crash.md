# F860: a match born on two seats was lost if its authority crashed just after the 201

**Found by** a tester, with `newborn-pair-lost-to-crash`.

**Cause.** Tickets went out once the *joint* seating was committed. The watcher's [bequest](F201-pair-of-seats-lost.md) needs the pair's own seating, a round trip later, and was then written only at the authority's next duties.

**Fix.** A new pair is not reported until its own seating is committed, and the will is revised before that report.

**Cost.** One more round trip for a creation while only two relays are in reach.

**Tried first.** I held the joint seating back in every birth. Larger groups gain nothing by that, and it shifted every seeded story. Four then missed their limits, and I did not trace why:
`Links.ANarrowedLinkCostsEveryMatch...` (14 frames for 16), `SlowedFrames.EachConfirms...` (80 for 81), `SlowGames.LeaveOtherSpectatorsTime...` (296 for 301) and `SlowGames.AreTakenOverInPieces` (456 ms for 150).

**Test.** `APairOfSeats.F860...` fails without the fix.
