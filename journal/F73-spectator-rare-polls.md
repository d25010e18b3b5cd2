# F73: a spectator that polled rarely got events before their states

**Found by** the independent test of the clients.

**How it showed.** After a pause in its polls, a spectator was handed match events whose ticks no `CONFIRMED` had yet shown.

**Cause and fix** are those of [F40](F40-rare-polls.md): the states were dropped with their views, and now the oldest that is left goes first. That fix was written before I knew of this find, and it has no further cost.

**Test.** `RarePolls.BringASpectatorEachEventAfterAStateThatReflectsIt`, which was expected to fail until then.
