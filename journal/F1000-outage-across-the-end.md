# F1000: an outage of 5 to 10 s across the end cost the last events and the final state

**Found by** a tester, with `cut-at-end-loses-events`. In mid-match the same outage costs no event.

**Cause.** A saved match's authority waited only for players who had not timed out.

**Fix.** It waits through 10 s of silence, which is how long a running match keeps events, and also for a player who timed out in the last 5 s of play.

**Cost.** A player who vanishes at the end holds its match's seat, and so a drain, for up to 5 s longer.

**Tests.** `EventStreams.F1000*` and `DarkEnd.F1000*`, which were seen to fail without the fix. The script passes on real relays.

**A test that changed.** `DarkEnd.AClientThatOutlastsTheSeats*` required that a player lack the final state after 10 s of silence, which is this bug. Its case is now `DarkEnd.F1000*`, which requires the state.
What a client says when it does outlast the seats is checked as before, with 15 s.
