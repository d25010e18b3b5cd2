# F227: a pair that had been passed on was answered `presumed_lost`

**Found by** the independent test of the fix for [F201](F201-pair-of-seats-lost.md), which had made it possible. Before that fix these faults really lost the match.

**How it showed.** Beyond a partition, a pair's authority crashed, the heir seated a third relay, and crashed in turn. Both restarted on the homes' side. Ten of 32 look-ups then said `presumed_lost`, and the matches played on after the healing.

**Cause.** The homes ask only the seats that they last heard of. That those hold nothing does not show that no other relay does.

**Fix, in part.** For a match of one or two seats, every relay that can hold a seat must also be in steady touch, as for a match that is known only from disks. One that led it would then have told the homes.

My first change left out one seat, which is what an heir reports. A review saw that.

**Cost.** Such a match that is really lost answers `unavailable`, and its players are not told, while any such relay is down, also outside its `sites`. The feed reports it as before.

**Left.** By reading, a larger group that replaces most of its seats beyond a partition has the same hole. Nobody has shown it, so it has no test.
The same rule would close it, but in a large mesh some relay is nearly always down, and no lost match's players would ever be told.

**Test.** `PresumedLost.IsNotSaidOfAPairThatMayHavePassedToARelayBeyondAPartition` fails without the fix.
