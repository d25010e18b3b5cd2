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

**Tests.** `AnHeirThatMissedAStall.F749...`, whose two cases failed without the fix. `TimelyInputs.F749ARecord...` failed with the old count put back.

## A clock that nobody had followed

If no voter has followed the clock of the last record, its head is taken to be due now. So it is if a new epoch's only record was long on its way. With a delay of 650 ms, 18 timely inputs were then refused as too far ahead.

**Not chosen.** Keeping the clock of the epoch before. If the new epoch had served on a later clock, that would move the clock forward, and call timely inputs late. The heir cannot tell the two apart.

**Fix.** The heir need not know the clock, only how far it can have run. No predecessor's clock passed the end of the 52 ticks, and players stamp up to 300 ms ahead of a clock. So the limit is the end of the pause and 300 ms, where it was the end of the pause.

**Cost.** For about a second after a change of authority, a stamp can be taken that is 300 ms further ahead than before. It holds up only its own player's later inputs.

**Test.** `TimelyInputs.F749OutliveATakeover...` refused those 18 without the fix, and now none.
