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

**Test.** `FarEvents.F1263*` was expected to fail. One of its six seeds showed a gap, so it is milder than real relays.

## The fix

A ledger keeps an event for 60 s while a player who is present lacks it. The cause above was right: with that alone, the story's gap went.

**First form.** 60 s only while somebody was over 1,024 events behind, because the log noted how far all had heard only once in 512 events. But a game of 60 events a second never gets so far ahead.
There, on 0.7.0, six of six players who joined 12 s late had a gap (F1440). So the log now notes any progress every 256 ticks, and the threshold is gone.

**What was left then.** One or two of those six still had a gap, on seven of nine shifts of the seeds. A frame had brought the oldest events, and before it was acknowledged the stream opened, and skipped those over 10 s old as about to be forgotten.
A newcomer's stream now begins at the oldest. No gap is left on 17 shifts.

**Bound.** 40,960 events, which is what the busiest game could already hold in 10 s: 6 MiB a ledger. Dropping one used to move all the others, so they now lie in a `Sliding`.

**Booking.** An authority has three ledgers. Each seat is booked for three times a minute of events, at its match's mean rate so far, less 32 KiB a ledger that the fixed part covers.

| Not chosen | Why |
|---|---|
| The bound, for every seat | 18 MiB, where a small game's seat has 0.8. |
| What is held now | The players of many matches fall behind together, and the memory would be gone before it was booked. |
| As long as a player makes progress | One on a line that is too thin would get ever older events. |

**Cost.** A few bytes of log every 256 ticks, if there were events. A game of 500 events a second books 13 MiB more for each seat. While a player lags, the authority's copy of its ledger, once in 64 records, is up to six times larger. That was not timed.

**Left.** A match's rate shows only as it runs, so a burst of new busy matches is booked seconds after it is admitted, and one that turns busy late is booked at what it holds. A snapshot has the last 8,192 events, so a seat that is filled and takes over during such a lag tells a gap.

**Tests.** Both `FarEvents.F1263*` were seen to fail on 0.7.0, and now also demand that the player catches up. `KeptEvents.*` and `EventMemory.*` hold the bound and the books.
