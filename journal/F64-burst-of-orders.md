# F64: a burst of orders broke a sound game

**Found by** the independent test of the core.

**How it showed.** Two hundred one-byte commands at once ended a heap game's match as `game_fault`.

**Cause.** Any number of orders could share a tick, and a heap game is lent about 1 KiB for each.

**Fix.** A tick takes 15 orders, and the next goes to the tick after. The bound is in the referee, as the finder advised, because modules that are already built cannot change. I tried nothing else.

**Cost.** A match takes at most 15 orders a tick, so the answers to a burst come over several ticks.

**Test.** `OrderTicks.ABurstNeverNeedsMoreOfAHeapGamesRoomThanItMustLeaveSpare`, which was expected to fail until now.
