# F155: a player that left after a stall sent no Leave

**Found by** an outside test of the clients, in the fix for [F72](F72-leaving-while-joining.md).

**How it showed.** A joining game stalled for 2.5 s and called `tw_client_leave`. It closed as `LEFT` having sent nothing, and the others were told of a time-out.

**Cause.** `tw_client_leave` is not told the time, so its waits were counted from the last update, and a pause was not taken off them.

**Fix.** The wait for verdicts and the wait for the answer each begin at an update, and a pause lengthens them as it does the client's other waits.

**Cost.** None. Released clients are as they were: a relay cannot hear what is not sent.

**Test.** `Leaving.WhileStillJoiningIsToldThoughTheGameStallsBeforeOrAfter`, which failed before in both orders.
