# F157: large matches that are born together miss the limit of a birth

**Found by** a story, written for a doubt about the fix of [F52](F52-large-state-never-born.md).

**How it shows.** The state is 4 MiB that does not compress. One match is born in 1.2, 2.2 or 3.5 s with sites 30, 100 or 200 ms apart. Of eight at once, two, five and five are answered `unavailable` after 8 s. Nothing is lost.

**Cause.** Each birth sends its state to two standbys over shared trunks, and has 4 s, twice. The second try starts from nothing.

A longer limit would only move the edge, since a reply is owed in 10 s. Standbys that ran `init` themselves would need no state, but a game whose `init` differs between relays would then diverge at once.

## Fixed in part

Transfers turned out to go one after another, in 1.1 s each between near sites and 2 s at 200 ms. So births at the back of the queue spent their 4 s waiting, and then queued again at the next relay.

- The shard reports how much of the state has arrived. A birth that is on course goes on for up to 7.5 s.
- A relay takes no more large births while 6 MiB a thread are unsent. The offer waits for a second, in which states that compress are gone, and then goes to another relay.

| Matches created, of those asked for at once on three sites | Before | With the first alone | With both |
|---|---|---|---|
| Four, at 200 ms | 2 | 3 | 4 |
| Eight, at 200 ms | 3 | 4 | 6 |
| Eight, at 100 ms | 3 | 5 | 6 |
| Eight, at 30 ms | 6 | 5 | 5 |

The last row is no better. There some transfers ran at 1.8 MB/s, which is the 60 KB that the account saves, once a tick. I suspect that a round trip of about one tick (this game runs at 30 Hz) brings the answers
just when the tick has spent that. It is not mended. Beyond what the trunks carry in 8 s, `unavailable` is the true answer, and it now comes after 3 to 4 s.

**Test.** `LargeBirths.AnIdleMeshTakesFourAtOnceOverFarTrunks`.

## No waiting behind a state that is slow

An offer waited its second at each relay in turn, so the third relay began after 2 s, and nobody went round again. It now goes on as soon as a state has begun to arrive and is under a quarter there, which shows that it did not compress.

| Round trip, ms | Of eight, on three seeds | Of twelve, on one |
|---|---|---|
| 30 | 7, 8, 8 | 12 |
| 100 | 8, 8, 8 | 11 |
| 200 | 7, 7, 8 | 8 |

At 200 ms a relay sends a state in about 2 s, so nine is all that three can send in time. Letting a request go round for 5 s gave six of eight by itself, and a third state at a time lost one.

The story of eight had five, and has all eight on its own seed. That is chance, so it demands seven, where it demanded four. The one that is expected to fail now asks for twelve.
