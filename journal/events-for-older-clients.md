# Events for clients that send no receipts

**Problem.** About 450 lines serve only clients of 0.6 and earlier: `LargeBatches`, `Headroom`, `spectate::Backlog`, and `EventFeed`'s sending apart and first.
The plan was to delete them, and to refuse any client that would then lose events as it joins, with the reason. **They stay,** because no relay can keep that condition.

| To refuse it, a relay must | But |
|---|---|
| Know the client | `Hello`, `Join` and `Watch` are the same to the byte in 0.6.0 and 0.7.0, whose clients must keep playing. A client of 0.7 sends its first `Receipt` only once its frames are crowded, and may ask for `also_heard` only with an input, after its join has committed |
| Know the game | A game's table does not say how many events it emits, and at a match's birth there are none to count |
| Give the reason | An old library can hear only that the match is saved, lost or unknown, or that its place or ticket is gone. Each would be untrue |

`docs/protocol.md` of 0.7.0 also promises large batches to any client that asks for nothing else, so a client that was written from it is in the same case.

| Option | Why not |
|---|---|
| Delete, and refuse nobody | 32 events in each round trip are too few for a busy game. The stories `ReleasedClients` and `WithoutReceipts` are of clients that need more |
| Close a client once it has fallen behind | It loses the match as well as the events |
| Refuse all that do not name their release | That is every client of 0.7.0 |

**Done instead.** None of it is in a player's row. `EventFeed` lies in the row's annex, and a frame looks at it only while the player lacks an event ([one row for each player](one-row-for-each-player.md)).

**When it can go.** A game whose dialect is above 0 is closed to all released libraries already, by its tickets. The rest can go in a release that stops serving 0.7's clients, if clients have by then begun to name their release as they join.
