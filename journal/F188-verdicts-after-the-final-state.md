# F188: verdicts came 2 s after a final state that no frame carried

**Found by** an independent test that ran trials of a game that breaks just after a takeover.

**How it showed.** Players got the final state, went on submitting for 2 s, and only then had their verdicts. The checker took that for a wait of 2 s, and once, when a bot was dismissed first, for a wrong event.

**Cause.** The fix for [F118](F118-no-final-state-after-takeover.md) gave the game the lone `Scene`, and left the client waiting for a final frame. The checker counted the time from the final tick to the close as a wait for a tick.

**Fix.** The client holds the `Scene` until it has the `Reckoning`, and gives the state and every verdict in one update. It closes once it has the events. So a confirmed state again holds no open input, as the checker assumes.
The checker asks for no tick after the final one, and does not hold the last frame to verdicts that came with such a state.

**Tests.** `FinalState.BringsEveryVerdictAndTheCloseThoughNoFrameCarriesIt` and `Strictness.NoTickIsOwedAfterTheFinalOne`. Both failed before.

**A mistake in that fix,** found by a sweep of 6,000 seeds. It also refused open commands from the `Reckoning` before the close, in any match. A client that died in between and was reopened had that command's number given out again.
Commands are answered by the authority, or at the close, as before.

**The checker's excuse was too wide,** as a review found. After a `game_fault` it took in every verdict later than the last frame. It now covers only those that came with the final state, and only if no frame carried that.
`Strictness.OnlyVerdictsThatCameWithALoneFinalState...` failed before.
