# F118: no final state for a game that broke near a takeover

**Found by** the independent test of the core, in 2 of 24 matches. It had been seen once before, and not traced.

**Cause.** There are two. A successor that inherited a `game_fault` never published, since it took every match that was cut short to have no state. And a successor that meets the fault itself may end the match
below the head that its predecessor could have published, so that its gate never opens.

**Fix, of the first.** A successor shows the state if the fault was the game's, the final tick is sealed, and its own state agrees with the log.

**Cost.** If it is `view` that fails, the successor calls it once more.

**Fix, of the second.** The successor cannot know that nobody saw a later head: a late input can break a tick that had stepped well without it. So it still makes no frame. It sends the final view with its word of the end,
as the `Scene` that spectators get, and the client gives that out as a confirmed state with `final` set. Labelling a frame with the later head was set aside: it would name a tick that was never stepped.

**Still open.** Released clients ignore the `Scene`, since they take a confirmed state only in a frame. And a client that had the last good tick confirmed before the fault is not given it again with `final` set,
because confirmed ticks must rise. To avoid that, every confirmation of every match would have to wait until the next tick had been stepped and committed. Such a client has the state, and `CLOSED` names its tick.

**Tests.** `FinalState.ComesFromTheSuccessorOfAnAuthorityThatLoggedTheFault`. Its first form killed the authority a moment too late, when the log was closed and nobody took over, and so failed with the fix too.
`FinalState.ComesFromASuccessorThatMeetsTheFaultInItsFirstTicks` and `LargeFinalState.*` stopped three ticks short before. `LoneFinalState.IsFlaggedThoughItWasConfirmedBeforeTheFault` is expected to fail.

**Why the relay cannot mend the rest.** Read against 0.4.0's `Play::take_frame`: a released client takes a confirmed state from a frame that is its newest, which it also shows as a `FRAME`, or from one that was overtaken, which needs a
number of the old epoch that it lacks. The first would show a head that goes back, or one that was never stepped. The second would have the successor speak for an epoch that is not its own, and works only after a loss.
For the flag, both libraries drop a confirmed tick that is not higher than the last, whatever its flags. So the state would have to be held back until the next tick is known not to break, in every match.
