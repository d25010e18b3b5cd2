# F76: a presumed loss that was taken back still closed spectators

**Found by** the independent test of the clients, from reading `Broadcast`.

**How it showed.** A match's seats were stopped until it was presumed lost, and woke. Its delayed spectators watched on. Twenty seconds later their relay was cut off for a
moment, and told them `PRESUMED_LOST`, of a match that was running.

**Cause.** The relay kept the homes' last answer until they gave another, but asked them only while its stream was stalled. If the stream went on first, the old answer
stayed, grew ripe, and was sent at the next silence of the seats.

**Fix.** The relay keeps a presumption only while it goes on asking. Once the stream moves, it forgets it, as it does one that arrives late. The next stall needs a new answer, which
has to stand for its full time. A saved result is kept as before.

**Set aside.** Asking on until the homes take it back. If they cannot be reached, the old answer would still ripen.

**Cost.** A delayed spectator who joins a match that really is lost, and is shown what is left on a spool, now waits out the delay once more before it is told, like those who were there before.

**A test that failed us.** The first one was a story with nine relays, which relied on the stream winning a race against the homes. The fix of K10 changed that race: the story stopped
showing the bug, and later its set-up failed. The tests that replace it play the seat and the homes themselves.

**Tests.** `PresumedLoss.*`. The two `IsForgotten` ones fail without the fix.
