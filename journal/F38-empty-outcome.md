# F38: an empty outcome after 65 orders

**Found by** the independent tests of the backend (`spectator-loses-outcome`) and of the clients (`many-orders-empty-outcome`, `low-frame-rate-misses-the-end`).

**How it showed.** In a match with more than 64 orders, every spectator, and any player who heard of the end from a home, got `SAVED` with no outcome.

**Cause.** Which tickets were revoked was worked out from the result's last 64 receipts. With more, nobody could be trusted, so the outcome was blanked in the
one message that all shared. Players at a lowered frame rate ended up there too: the authority told the end every eighth tick, and only to those
who had a frame in that very tick.

**Fix.** The result says, for each place, which tickets are revoked. A result of 0.4 with forgotten orders still withholds the outcome from players, since
it cannot tell, but not from spectators. The authority tells each player the end once it has sent it another frame.

Keeping every receipt would also have done, but 5,120 of them do not fit a trunk's message, so I did not try it.

**Cost.** One byte a player in the result.

**Tests.** `LastOrders.HoweverManyTheOutcomeGoesToEveryTicketThatStandsAndToNoOther` and `Closing.APlayerWhoAskedForFewFramesHearsOfTheResultAtOnce`.
