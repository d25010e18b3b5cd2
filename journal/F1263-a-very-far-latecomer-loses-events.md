# F1263: a very far player who joins a busy game late loses events

**Found by** a tester of [F1260](F1260-far-narrow-path-lost-events.md), with `far-narrow-player-loses-events`. Players were 1,100 ms away with 5% loss, and joined a game of 510 events a second 3 s late. They were told of their gaps.

| The path passes | Players with gaps | In 0.6.0 |
|---|---|---|
| 560 bytes | 22 of 24, of up to 9,542 events | 4 of 24, of up to 92 |
| 1,200 bytes | 12 of 24 | 1 of 12 |

It holds at 400 ms, and at 700 ms with no loss if the game updates often. At 700 ms and two updates a second, 5 of 24 had gaps. It is older than the fix of F1260.

**Cause, not proved.** The stream takes several round trips to open and to find its size, and the join has used much of the 10 s for which events are kept. In one simulated run the first event came 6 s after the join, and the thousandth 5 s later.

**Tried.** Four times the stream's opening allowance left the story's gap as it was.

**Not tried.** Keeping events for as long as a connected player is still making progress.

**Test.** `FarEvents.F1263*` is expected to fail. One of its six seeds shows a gap, so it is milder than real relays.
