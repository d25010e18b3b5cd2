# F194: gated frames made the checker misdate ticks

**Found by** the test of the clients and the lab, with random scenarios.

**How it showed.** With the authority in Sydney, its standbys in Europe and a player 145 ms late, a trial reported inputs as refused though "delivered -127 ms" after their ticks.

**The relay was right.** In four matches, the times at which the lab delivered the applied inputs, with their verdicts' lateness, bracket the authority's clock to about 3 ms. By the late end of that
bracket, none of 230 refused inputs came sooner than 147.3 ms after its tick. The promptest frames were 264 to 283 ms behind that clock.

**Cause.** A frame gives the latest that a tick was due, and a conviction needs the earliest. The checker assumed that the two differ by 50 ms at most, but the gate can hold every frame for any time.
The check across a takeover assumed 5 ms.

**Fix.** For such an epoch both checks read the earliest off the applied inputs of the second before: each was delivered before the tick that its verdict names. Refusals do not enter into it. Epochs with an ungated frame are judged as before.

**Strictness.** The limit in a gated epoch was 100 ms, plus however long the gate held its frames. It is now 145 ms, less the lead of the latest tenth of the inputs: 2 to 10 ms for wired players. If nine tenths of a match's inputs came over 45 ms early, that is
less than before. A refusal with no applied input before it in its epoch counts as unchecked.

**Wrong tries.** The latest delivery of all is no bound. A player's first three or four inputs were noted up to 55 ms after they had arrived, so an input that is noted only with a later one is dated by its submission.
Submissions alone would be short by the whole delay of a link.

**Test.** `Strictness.FramesThatTheGateHeldDoNotMoveTheWindow` replaces `FramesThatTheGateMayAllHaveHeldGiveARougherClock`, which let a refusal at 144 ms pass. `TheWholeWindowIsOwedThoughTheGateHeldEveryFrame` is no longer expected to fail.
