# F208: events do not catch up after an outage on a wide, lossy line

**Found by** the independent test of the fixes to delivery. With 16 to 32 events a tick, 5 to 10% loss and an outage of 4 s, `SAVED` came 2.5 to 19 s late in 23 runs of 28. Before the fix of [F177](F177-events-behind-frames.md) it did in none of 20. No event was lost.

**Cause.** That fix. After the outage the path seems full, so the events go first: at one and a half times their rate, and repaired hole by hole. Loss uses that up. In stories it cost gaps too.

**Fix, in part.** While a path has shown no queue of over 5 ms for 3 s, and acknowledges ten frames a second, events that go first do so at four times their rate, and a repeat covers all that is owed (`Headroom`).
A line that is thin after all soon fails one of the two conditions.

| Stories of 28 s | Runs | With gaps, before and after | Closed over 2.5 s late |
|---|---|---|---|
| Wide and lossy, with an outage | 80 | 10, 7 | 66, 44 |
| Of those, 10% loss at 100 ms and no jitter | 16 | | none after |
| Wide and lossy, without one | 80 | 3, 2 | 12, 12 |
| Thin, with buffers of 20 ms to 1 s | 608 | 79, 79 | 131, 130 |

**What failed.** Each of these cured more wide lines, and brought F177's gaps back on thin ones.

- Going back to the old way when the lag has not fallen for 2 s: 38 of 112 thin lines had gaps, where 9 had. With the path also not full for a second, 17.
- Asking only for no queue. Frames that are larger than the buffer are lost, and show none.
- Bearing a queue of 25 ms, which would allow for jitter. A buffer of 20 ms never shows that, and 30 of 64 such lines had gaps, where 18 had. Giving up once the lag had grown by 2 s left 23. Reported loss does not tell them apart either.

Not counting the lag of the outage itself changed nothing. Going back only once the match has ended hastened the close, but left the lag.

**Left.** Jitter looks like a queue, and 10% loss or more at 300 ms leaves too few frames.

**Tests.** `ManyEvents.CatchUpAfterAnOutageOfAWideLossyLine`, which closed 15 and 13 s late before. `ManyEvents.CatchUpAfterAnOutageOfSuchALineWithJitter` is expected to fail.

**Fixed since** by [a stream with receipts](event-streams.md). The test that was expected to fail now passes.
