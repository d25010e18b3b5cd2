# F72: a player that left while joining was timed out

**Found by** the independent test of the clients, from a lead.

**How it showed.** `tw_client_leave` before the answer to a `Join` closed the client as `LEFT`. The match counted the player present for 5 s more, told the others of a
time-out, and charged a disconnect.

**Cause.** The client closed at once, though its `Join` might have been taken.

**Fix.** Once a `Join` has gone out, the client repeats `Leave` until it is answered, for up to 2 s. That alone would not do: the `Leave` can overtake the `Join`, and the
answer to a stranger's `Leave` looked just like the answer to an earlier `Join`. So the authority remembers the last connection that left without having joined, tells it
that it has left, and refuses its `Join`.

**Cost.** Such a leave takes a round trip, as the header always said. Released clients still close at once.

**Tests.** `Leaving.WhileStillJoiningIsToldToTheMatch`, which was expected to fail until now, and `Rejoins.AJoinThatItsLeaveHasOvertakenIsNotTaken`, which failed before.
