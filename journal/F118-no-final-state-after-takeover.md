# F118: no final state for a game that broke near a takeover

**Found by** the independent test of the core, in 2 of 24 matches. It had been seen once before, and not traced.

**Cause.** There are two. A successor that inherited a `game_fault` never published, since it took every match that was cut short to have no state. And a successor that meets the fault itself may end the match
below the head that its predecessor could have published, so that its gate never opens.

**Fix, of the first.** A successor shows the state if the fault was the game's, the final tick is sealed, and its own state agrees with the log.

**Cost.** If it is `view` that fails, the successor calls it once more.

**Fix, of the second.** The successor cannot know that nobody saw a later head: a late input can break a tick that had stepped well without it. So it still makes no frame. It sends the final view with its word of the end,
as the `Scene` that spectators get, and the client gives that out as a confirmed state with `final` set. Labelling a frame with the later head was set aside: it would name a tick that was never stepped.

**Tests.** `FinalState.ComesFromTheSuccessorOfAnAuthorityThatLoggedTheFault`. Its first form killed the authority a moment too late, when the log was closed and nobody took over, and so failed with the fix too.
`FinalState.ComesFromASuccessorThatMeetsTheFaultInItsFirstTicks` and `LargeFinalState.*` stopped three ticks short before.

Clients of 0.4 ignore the `Scene`. What they are told instead is part of F37.

## The missing flag

A client that had the last good tick confirmed before the fault was not given it again with `final`, because confirmed ticks must rise.

**Something must pay.** Let tick T be committed, and T + 1 not. In one run the next step fails, and in another it does not. Nobody can tell them apart yet: even an authority that has
stepped T + 1 well may die, and its successor step it with other inputs. So T is given twice, or the match ends at a tick that was never stepped, or T waits. The first weakens promise 4, and the second changes
what `final_tick` means. So T waits, and the question is where. I built three answers, and ran the stories on each.

| T waits | Stories that failed | Why |
|---|---|---|
| At the gate, which confirms a sealed head only once a later one commits | 4 | Those below, with 11 frames a second. And an heir that inherits a sealed head has no earlier state, so a handoff took a round trip longer. |
| At the referee, which never seals its head | 3 of those 4 | Events come a tick later too. A slowed match's frames no longer confirm a view that the player has, and grew from about 110 bytes to 500: 14.7 frames a second on a narrowed link, where 15 are required. A frame that must be repeated waits for its head to be confirmed, so a takeover at 20 Hz took 442 ms, where 400 are allowed. |
| **In the client** | None | |

I had guessed that a tick's delay at the relay would be free, since an ordinary frame confirms an earlier frame's head for no bytes. That holds only while every frame is sent and arrives.
Falling back on the acknowledged frame mended the narrowed link, and neither of the others.

**Chosen.** The client holds a confirmed state until a later tick is confirmed, one of its own later inputs is accepted, or the end is known. No byte on the wire changes.
`CONFIRMED` comes up to one frame later.

That alone was not enough. With every link a third short, a player whose own inputs were lost had no verdict to go by, and its longest wait rose from 864 ms to 1,034. The relay knew that play had gone on, but a frame has no spare
bit, and an empty batch of events cannot say so when there are real ones. So the distance says it. The gate publishes no head over `ticks_past_last_max`, 7 at 60 Hz, past a committed head that is sealed. A tick that has waited out its
window is further behind than that, so it is never held. Where commits take that long the referee leaves its head unsealed, and the gate's bound does not bite.

**Left.** Libraries of 0.5.0 and earlier go on as 0.5.0's header says: they have the state and its tick, perhaps without the flag. Only the first two designs reach them.

`LoneFinalState.*` and `BrokenFinalState.*` test it, and the audit now requires the flag of a broken game's final tick.
`BrokenFinalState.IsFlaggedTheFirstTimeThatItIsSent` shows what is left, and is expected to fail.
