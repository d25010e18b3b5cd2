# F67: an old ticket's join reached the game in the tick that revoked it

**Found by** the independent test of the core.

**How it showed.** A player joined just before it was replaced. The game takes orders first, so it saw a newcomer join who never had.

**Cause.** An order's tick followed the old ticket's inputs and commands, but could equal that of its join.

**Fix.** The search of the open ticks that mended [F33](F33-old-input-in-newcomers-tick.md) also looks for joins. It worked at the first try, and can make an order one tick later.

**Test.** `OrderTicks.AReplacementFollowsTheJoinOfThePlayerThatItReplaces`, which was expected to fail until now.
