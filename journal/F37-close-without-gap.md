# F37: a client closed as saved without its last events, and with no gap

**Found by** the independent tests of the clients (`blip-at-the-end-hides-events`, `rolling-restart-cuts-delayed-show`) and of a record of requests
(`end-drops-events`, `game-fault-drops-events`).

**How it showed.** A line that was dark for a second across the end, a game that crashed, or a rolling restart during a spectator's delay each gave
`SAVED` with events missing, and nothing to say so.

**Cause.** The end was only ever a passing message. The authority left 300 ms after the save if it heard nobody just then, and the result that took its
place did not say how many events there had been.

**Fix.**

- The authority stays while a player who has not timed out lacks the final frame, a verdict or an event, for at most 30 s.
- The result holds the number of events (`Settlement`), a `Reckoning` brings it to the client, and the client compares it with its own count.
  The number is logged, since a seat with a wrong state would count differently and save another result. Where it is unknown, the gap has no end.
- An authority that can make no frames sends the events by themselves. For broken games, see [K5](K5-broken-game.md).
- A spectator is told of the gap by a Scene that shows nothing, which released libraries understand too.

**Not done.** A drain still does not pass a delayed show on, so the spectator gets a gap and not the show.

**A wrong first plan.** I meant the client to wait a fixed time for the `Reckoning`, so as to get on with older relays. An outage just after a `Closed`
would then have hidden verdicts again. It counts `Closed` messages instead: 32 with no `Reckoning` among them are no accident.

**Costs.** If a player vanishes just before the end, the match's seats, and a drain, stay for up to 5 s more, and for 30 s if it is heard but hears nothing.

**Tests.** `tests/stories/closing_test.cpp`. The checker (`lab/check/closing.cpp`) and the audit now judge every `SAVED` close. The audit used to skip
those that came 1.9 s or more after the last frame, which were just the ones at fault.
