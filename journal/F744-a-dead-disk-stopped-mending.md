# F744: one dead disk stopped all mending

**Found by** a tester's `storage/dead-disk-stops-mending`, which lost 18 recordings with the next disk.

**Cause.** A sweep of mending wanted an answer from every home that was up. Only a drain excused one.

**Fix.** Every sweep makes do without an overdue relay, until that answers again. A relay whose disk begins or ceases to fail is doubted, so its own copies are made up for too. Its answers decide that, and not its beacon, since a full disk may still be read.

**Cost.** Each sweep waits 10 s once for a dead disk. A disk that hangs for longer causes third copies.

**Tests.** `Mending.GoesOnBeside...` and `Mending.MakesUpFor...` failed without the fix. The script holds.
