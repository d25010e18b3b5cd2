# F118: no final state for a game that broke near a takeover

**Found by** the independent test of the core, in 2 of 24 matches. It had been seen once before, and not traced.

**Cause.** There are two. A successor that inherited a `game_fault` never published, since it took every match that was cut short to have no state. And a successor that meets the fault itself may end the match
below the head that its predecessor could have published, so that its gate never opens.

**Fix, of the first.** A successor shows the state if the fault was the game's, the final tick is sealed, and its own state agrees with the log.

**Cost.** If it is `view` that fails, the successor calls it once more.

**Still open.** In the second case the successor cannot know that nobody saw a later head: a late input can break a tick that had stepped well without it. A frame would then go back behind one that was shown,
which is worse than a missing state, and released clients take a confirmed state only in a frame. After a crash notice or a handoff the predecessor's head is known, so the gate opens unless that head really was later.
Also, a client that had the last good tick confirmed before the fault is not given it again with `final` set. Verdicts, events and the result are right in all of these.

**Tests.** `FinalState.ComesFromTheSuccessorOfAnAuthorityThatLoggedTheFault`. Its first form killed the authority a moment too late, when the log was closed and nobody took over, and so failed with the fix too. `FinalState.ComesFromASuccessorThatMeetsTheFaultInItsFirstTicks` is expected to fail.
