# F100: a player's ways in ran out one by one

**Found by** the independent test of the clients, from reading the fix for [F21](F21-ways-in-that-go-away.md).

**How it showed.** One entry relay came back at another address, or was replaced after a crash. When the second died 20 s later, its players never had another frame, and the match was saved as `abandoned`.

**Cause.** Only a draining entry relay named others. Nothing made up for a way in that had gone in any other manner.

**Fix.** Every entry relay names the two nearest others with its own address. The client takes a new address of a relay that it knows at once. It takes other relays only if one of its own has been greeted in
vain for 2 s, if it has only one, or if the sender drains, which shows by its leaving itself out.

**Dropped before writing it.** Taking every offer. Each new relay would offer more, until every client had eight links, and the backend's choice of `entries` would mean nothing.

**Cost.** 40 more bytes in an offer. A player can learn the addresses of entry relays that its ticket does not name. If both of its ways die within about 10 s of each other, it still has none.

**Test.** `WaysIn.APlayerMakesUpForAnEntryRelayThatDied`, which failed before.
