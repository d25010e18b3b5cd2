# F749: a successor refused a pause's timely inputs as too far ahead

**Found by** a tester, with `window/lagging-heir-refuses-timely-inputs` and `window/unseen-slip-refuses-timely-inputs`. Pauses alone cost over half of a takeover's inputs.

**Cause.** A successor took what it did not know for a fact. It counted the pause's 52 ticks from the last commit that it had heard of, and one record can cover a whole stall.
And if a vote brought a slip or an epoch that it had not followed, it took the log's head to be due at that moment.

**Fix.**

- The 52 ticks count from the log's head, unless the log ends with a clock that stands. Then the outage has been played through already ([F18](F18-pause-played-out.md)).
- A vote says how far the voter's clock has run. A standby also follows the clock when the last record of a run is a change of seats.
- No tick among those 52 is too far ahead. The simulator's new rule showed the need, in `OrderFloods.HundredsOfOpenOrdersDoNotStallPlayOnNarrowLines`: the heir's votes and records waited in a full line, and its clock is behind by their delay.

**Not chosen.** Counting from the voters' newest commit. An authority can commit a long record, show it and die before it tells anybody.

**Cost.** Up to 7 bytes in a vote. Just after a change of authority, a stamp can be taken that is 52 ticks past the inherited head. Epochs that each pass their records on, and fail before they
commit or reach their limit, each begin the count again.

**Left.** If no voter has followed the clock of the last record, its head is still taken to be due now. The same happens if a new epoch's only record was long on its way: `TimelyInputs.F749OutliveATakeover...` shows that, and is expected to fail.
Keeping the clock of the epoch before would mend that story. But if the new epoch had served on a later clock, that would move the clock forward, and call timely inputs late. The heir cannot tell the two apart.

**Tests.** `AnHeirThatMissedAStall.F749...`, whose two cases failed without the fix. `TimelyInputs.F749ARecord...` failed with the old count put back.
