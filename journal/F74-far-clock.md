# F74: a clock with a far origin crashed the client

**Found by** the independent test of the clients, by trying the limits of what the header allows.

**How it showed.** A game whose clock read over 2.3e18 ns, as one that counts from 1900 does, died in `tw_client_update` as it joined.

**Cause.** The game's readings were used as instants unchanged, and `kNever` is a quarter of the range. Beyond it, everything that was never due was due, among them a command that did not exist.

**Fix.** Each client, spectator and ping takes the whole decades of its first reading off every reading (`GameClock`). The times that go back to the game, an event's arrival and the next call, are
converted back. A check at the line that crashed would have left every other use of `kNever` wrong.

**Tried first.** Counting from the first reading itself. It worked, but a probe carries the time in as few bytes as it needs, so it would have changed the traffic of every game and story. Now a clock that counts from boot is used as before.

**Cost.** A subtraction for each call.

**Tests.** `Clocks.AGamesClockMayCountFromAnyOrigin`, which was expected to fail until now, and `Clocks.TimesAreGivenBackOnTheGamesClock`.
