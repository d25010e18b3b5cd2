# K7: a recording's end is saved in its result's transaction

**Problem.** The result and the last piece went to different files, on different threads. Two crashes at the save kept one and lost the other: `k7-recording-loses-end` failed in two runs of five with 0.5.0.
[The earlier attempt](K7-recordings-gave-up.md) made the result wait for `recordings.db`, which risked results, and found that the pieces cannot be part of a result's bytes. They need only be part of its transaction.

**Design.** The *tail* is whichever of the match's pieces the outbox does not know to be on two sites. Each attempt to save sends those, and then the result with their labels.
A home takes the result only with all of them, and writes both to `results.db` at once. It then holds the pieces as a standby does, and deletes the rows when they are placed. A restart reads them back into the outbox.
So whichever disk has a result first has the rest of its recording. A search hears "still being written" from such a relay, and "unavailable" until it has read that table.
This replaces the spares of [F131](F131-no-spare-for-unheard-homes.md).

| Option | Why not |
|---|---|
| The tail in the result's own message | A message is 64 KiB at most, and the busiest match has that much in flight. It is lost with any one datagram, whereas separate pieces add up over the attempts. |
| Pages under ids of the match's slot, as receipts have | No new table, but each would be repaired to five homes and kept for the retention: many times a result's bytes, outside any budget. |
| The home writes `recordings.db` first | A hung file of recordings would hold up results. |
| A new format of `results.db` | A migration writes, and a full disk must still open. The table is made with the first tail. |

**The result comes first.** A path that loses every large message would keep the result back for as long as the outbox tries. So after the second at which saving begins to take detours,
the sender writes the tail to its own `results.db`, and sends the result alone. A home whose outbox is half full takes a result without its tail, and a tail is cut at 768 KiB: by then no disk is taking pieces.
There is no new timer.

**Cost.** Up to five more copies of the last piece on the trunks, where spares took three, and one write and one deletion of it on each home. A match that is not recorded pays one byte.

**Left.** One lost disk, together with the crash of most seats, can still cost the end, if that was the only disk to have the result at first.

**What went wrong.**

- The authority reported its result before it cut the last piece, in the same turn. The first attempt would have gone without it.
- A draining home is sent tails for as long as the mesh is busy. Its drain waits only for those that came before it began.
- I first read the tails back with a job of their own. That one more wake-up moved the simulator's dice, and six stories that record nothing failed, most by a little:
  `LongWait.WhenTheFirstHeirIsBehindALongQueue` (1,312 ms for 1,000), `SlowRewind.IsInPiecesThoughItMeetsTheEnd`, `LastInputs.AreRefusedThoughTheAuthorityDiesOnceTheMatchIsSaved`,
  `PlayersLine.ThatIsTooThinOnTheWayUp...`, `PlayersLine.ThatSwallowsLargeDatagramsGetsSmallerOnes` (no frame for a second) and `Links.ANarrowedLink...`.
  They now come with the unfinished matches, which needs no second rule for retries. But those stories hold only on their own seeds.

**Changed check.** `DeafHome.SendsTheLastPieceToHomesThatOnlySeemLost` tested spares. `Tails.GoToHomesThatOnlySeemLost` holds the same case to a whole recording.

## No tail is cut or skipped

Two exceptions lost a recording to crashes alone, with no disk lost: a tail over 768 KiB was cut, and a home whose outbox was half full took the result without it. Both are deleted.
A tail that is too long, or whose sender is short of memory too, goes whole to the sender's own `results.db` at once, and the result follows at the next attempt. A home that cannot hold a tail does not take its result,
so the sender's disk takes the tail after the usual second. A joined relay's memory no longer passes for a disk.

**Cost.** While no file of recordings takes pieces, a recorded match's result can take 150 ms longer, or 2 s if only its homes are short of memory.

**Left, and why no fix is possible.** A result must be saved even if its tail cannot reach a second disk. That tail is then on one disk and in the seats' memory, so that disk's loss together with every seat's crash loses it.
Only a result that waits without limit would not. `Tails.OutliveTheirOnlyDiskAndEverySeat` is expected to fail.

**Tests.** `Tails.K7*`. Both failed without the fix.
