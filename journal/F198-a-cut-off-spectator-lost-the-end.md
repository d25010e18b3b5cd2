# F198: a spectator whose relay was cut off lost the end of the match

**Found by** the independent test of the spectators, first by the checker's rule `S2.final_state`.

**How it showed.** The relay of a spectator who was 15 s behind lost its trunks, and the match ended on the other seats. The spectator saw up to the cut, froze for 16 s, and closed with a `GAP` and no final state.

**Cause.** A Programme names only the sources that its relay has heard in the last 1.5 s, and the client replaced its list with that. So it told the next relay only of the one that was cut off. The homes name no seats of a saved match.

**Fix, in part.** The client keeps its former sources behind the new ones, up to the 16 that a Watch holds. On real relays five such spectators of five now see everything, after a wait of 1.2 to 1.4 s.

**Cost.** While a spectator seeks or waits, its relay also asks seats that the match has left.

**Still open.** A seat drops a spool that no relay has wanted for 30 s, and a stranded spectator moves only when it has seen all that its relay has. So in a story, delays of 0 to 25 s see the end, and those of 35 and 60 s do not.
Keeping a spool for its delay as well should mend that, at a cost in memory for every show that was abandoned. Clients of 0.4 and earlier still replace their list: for them a Programme would have to name former sources too. Neither was tried.

**Test.** `StrandedSpectators.SeeTheEndOfAMatchThatEndedDuringTheCut`, which lacked the final state before. `StrandedSpectators.SeeItAfterALongDelayToo` is expected to fail.
