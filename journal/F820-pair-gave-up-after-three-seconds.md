# F820: a pair's authority waited only 3 s for a third relay

**Found by** the project's own [journal](three-seats-on-three-relays.md#the-limit-and-why-no-design-removes-it), which says that the product loses more than it must.

**How it showed.** A match had two seats, and its standby died. If no third relay came within 3 s, the match was lost, though its authority lived and held everything.

**Cause.** An authority resigns after 3 s without a lease, and a new election needs the dead seat's vote.

**Fix.** A seat that has led a committed pair, and has had no part in an election since, is its own heir. Nobody else can have been elected, since that takes its vote. Once a third relay is in reach, it takes office as by a [bequest](F201-pair-of-seats-lost.md), logs a seating of itself alone, and grows.

**Weighed first:** not resigning. An authority writes a record for every tick, and none would be committed, so its log would grow without bound. It would also keep the feed from reporting the standstill.

**Cost.** Until the third seat has its snapshot, acknowledged inputs are on one relay. If the standby was only cut off, it loses its seat and is seated anew.

**Tests.** `APairOfSeats.F820...` fails without the fix. `HasOneHistoryIfItsStandbyReturns...` races it against the standby's election. The model's cases `own-heir`, `shrunk-pair` and `pair-plays` hold, and `own-heir-has-followed` shows that the condition is needed.
The model allows more than the code: the seat may have voted, so long as it has followed nobody.

**Left.** A pair is lost if a seat dies during an election, before the winner has committed a record.
