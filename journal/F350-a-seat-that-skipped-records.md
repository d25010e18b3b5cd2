# F350: a seat that had skipped records saved a recording without them

**Found by** seed 90008456. A standby stalled for 5 s, and caught up by a snapshot. It then became the authority and saved the match, and all three seats crashed. The recording broke off at the first record that it had missed.

**Cause.** A result carries the pieces that [its own relay](K7-tails-are-saved-with-results.md) has yet to place. The skipped records were in the other two seats' open pieces, which are cut only every 256 records.
A change of seats cuts them [at once](F263-pieces-waited-while-seats-changed.md), but a snapshot for a member changes no seat.

**Fix.** An authority cuts its piece, and so sends it, before it sends a member a snapshot.

| Option | |
|---|---|
| Every seat cuts at each new epoch | Dropped on paper. It adds a piece for every match of a dead site, just when its heirs are busiest. |
| Cut before recruits' snapshots too | No gain, since the change of seats follows. Every birth would send a piece more. |

**Later.** The piece was still lost if no disk took it before every seat that had it was dead. It now [goes with the snapshot](F263-pieces-waited-while-seats-changed.md#unplaced-pieces-now-go-with-the-snapshot).

**Test.** `RecordedMatches.AreWholeThoughASeatThatSkipped...`. Its first three versions passed without the fix: for 20 s after a birth, the authority keeps the log for its new seats, and sends no snapshot.

## F354: a piece that no trunk could carry

In seed 93001064 with `--entries`, a recording was "still being written" 85 s after its save. Its relay's line dropped the end of one piece every time. The first two homes kept answering that they lacked it, so no other disk was tried,
not even the relay's own, and the outbox gives a piece up after five minutes. A home that has been sent a piece four times is now still tried, but so is the next. The test is `Pieces.ThatNoTrunkCarries...`.
