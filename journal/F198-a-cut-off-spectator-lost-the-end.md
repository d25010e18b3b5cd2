# F198: a spectator whose relay was cut off lost the end of the match

**Found by** the independent test of the spectators, first by the checker's rule `S2.final_state`.

**How it showed.** The relay of a spectator who was 15 s behind lost its trunks, and the match ended on the other seats. The spectator saw up to the cut, froze for 16 s, and closed with a `GAP` and no final state.

**Cause.** A Programme names only the sources that its relay has heard in the last 1.5 s, and the client replaced its list with that. So it told the next relay only of the one that was cut off. The homes name no seats of a saved match.

**Fix.** The client keeps its former sources behind the new ones, up to the 16 that a Watch holds. On real relays five such spectators of five now see everything, after a wait of 1.2 to 1.4 s.

**Cost.** While a spectator seeks or waits, its relay also asks seats that the match has left.

**Long delays.** A seat dropped a spool that no relay had wanted for 30 s, and a stranded spectator moves only when it has seen all that its relay has. So delays of 35 and 60 s still lost the end.
A spool is now kept for its longest delay as well, and stories with delays of up to 300 s see everything. An abandoned show holds its memory that much longer, so this stops at three quarters of the spools' limits.

**Released clients** replace their list, so a Programme now names former sources too, behind the others.

**Tests.** Both `StrandedSpectators` stories, which lacked the final state before. `PresumedLoss.LeavesTheSilentSeatAmongTheSourcesThatAreNamed` is for released clients.
