# F227: a pair that had been passed on was answered `presumed_lost`

**Found by** the independent test of the fix for [F201](F201-pair-of-seats-lost.md), which had made it possible. Before that fix these faults really lost the match.

**How it showed.** Beyond a partition, a pair's authority crashed, the heir seated a third relay, and crashed in turn. Both restarted on the homes' side. Ten of 32 look-ups then said `presumed_lost`, and the matches played on after the healing.

**Cause.** The homes ask only the seats that they last heard of. That those hold nothing does not show that no other relay does.

**The first fix.** For a match of one or two seats, every relay that can hold a seat must also be in steady touch, as for a match that is known only from disks. One that led it would then have told the homes.

My first change left out one seat, which is what an heir reports. A review saw that.

**Cost.** Such a match that is really lost answers `unavailable`, and its players are not told, while any such relay is down, also outside its `sites`. The feed reports it as before.

**The second fix.** A larger group that replaces its seats beyond a partition has the same hole, so the rule now holds for every size. It replaces three: one for pairs, one for matches known only from disks, and a count of the silent seats.

It had been left out because in a large mesh some relay is nearly always down, so that no lost match's players are told. That costs them only the reason: they close as `UNREACHABLE`.
Once the homes know which relays a match may sit on, the rule need ask only those. A relay that drained is no exception, since it may have restarted beyond the partition.

**Test.** `PresumedLost.IsNotSaidOfAGroupThatMayHavePassedToARelayBeyondAPartition` fails without either fix.
