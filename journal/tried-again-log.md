# The log and the stories, tried again

All runs are simulated. "Before" is 5e179ca9. Each shift of the seed was told once, with `EVERY_MISS=1`.

## F1561: rests took frames from a slow trunk

`ASlowTrunk.IsSharedByAllItsMatches` passed on its own seeds, but on half of all others its worst served match had under 5 frames a second.
The cause was the [rest for an eighth of the queue](F1471-the-first-second-of-a-slow-machine.md), which also met the short queue that a trunk's own frames make.

| A trunk rests | Worst match, frames a second | Shifts under 5 |
|---|---|---|
| Before | | 1 of 24 |
| Behind any queue | 4.9 | 12 of 24, and 3 under the limit of 3.5 |
| The same, but not while it holds frames | 4.9 | 7 of 12 |
| The same, and it admits no more frames meanwhile | 4.9 | 7 of 12 |
| Never for a queue | 6.2 | 5 of 24 |
| From 64 ms | 6.1 | 6 of 24 |
| From 96 ms (kept) | 6.5 | 2 of 24 |

On the final code it is 9 of 48, three of them at or under 3.5, so some of the loss remains ([F1602](tried-again-trunks.md)).
The last three are within noise of each other. **Wrong guess:** that waiting frames, which are not yet charged to the rate, let too many in. The third and fourth rows tried that.
**Cost:** a link that counts datagrams gets no help from these rests until its queue is 96 ms long. That was not measured by itself.

## F1600 was a wrong test

`KeepsASoundAuthority...` counted every takeover. Its 12 were the matches of a slow machine, whose first stall outlasted its support of 70 ms. On four traced seeds none was from a sound authority.
The story now forbids that on every seed, and allows the rest.

## F1560: a narrow link is not always left for good (open)

`LeavesANarrowLinkOnce...` passed on one shift of six, with and without the change above, and on one of four once `Exodus` was back. On the others some match has a seat at that relay after 13 s, or moves up to three times. Nobody waits a second.
The likely cause, not traced, is that the flight relieves the link before the relay has 375 ms of evidence. Asking for less would take more [busy machines](tried-again-slow-machines.md) out, so it is marked as a known bug.

## Results that were saved late

`Bursts.F621NorDo...` missed its 6 s on 3 shifts of 40, and before on none of 32. Without rests it was 3, without trunks' waits 2, and with the links as wide as they had been 6. A longer wait before a result is repeated changed nothing.
The runs that missed had 28 to 39 handoffs between equally full relays, and the quickest had none. With `Exodus` and its two companions back, none of 30 missed.

## Other stories that were changed

| Story | Missed before | After, without `Exodus` | Verdict |
|---|---|---|---|
| `F632IsNotPassedAround...` | 13 of 128 | 13 of 128 | No worse. Shift 8 breaks the limit of 6 moves on both |
| `FullMatchesTakeTurns...` | 2 of 32 | 2 of 32 | No takeover on either, so its first form is back |
| `AreSealedInPieces` | 0 of 32 | 1 of 32, at 84 ms | It had lost any bound on its worst seed, and now has 100 ms |
| `OneThatAProbeForBytesMeets...` (unchanged) | 14 of 32 | 6 of 32 | No worse |

## Read, with no hole found

- **The bookmark.** Rulings are written only through `rule()`, and events only in `step()`, which keeps them first unless nothing can be taken back after it.
- **Routine appends.** One that is skipped changes nothing that `tend()` acts on. It cannot dismiss a seat or make a bequest due, and an earlier deadline or a replay that is near takes the old way.
- **Waiting answers and longer support.** They change when a promise is made or heard, and not what is counted on.
