# F765: a disk that filled at one stroke had all its recordings deleted

**Found by** a tester's `storage/sudden-full-disk-deletes-recordings`.

**Cause.** An eviction goes through SQLite's log, so it needs room. With none, `RecordingStore::recover_from` deleted the file, on purpose. The newest recordings went too, and so did the list of evicted ids.

**Fix.** That rule is gone. A reserve file holds 16 MiB, as one does for results, and is released when the disk is full. A step of shrinking used to move up to 16 MiB of pages through the log, which would not have fitted.
It now moves at most a quarter of what is free, so steps grow as room comes back. If another program takes the reserve too, pieces are refused and the file stays.

**What is left.** A wreck that has yet to be salvaged is still given up, once the reserve is gone and the disk is still full.

**Cost.** 16 MiB of disk.

**Tests.** `SmallDisk.F765...` makes SQLite's writes fail by the size of its folder. It failed without the fix. `OnDisk.AWriteThatFindsNoRoom...` demanded the deletion, and now forbids it.

## A wreck that has yet to be salvaged

It is no longer given up: a full disk proves nothing about other copies. The salvage waits for room, and meanwhile this store answers nothing.

**Cost.** On a disk that stays full, the wreck's room is not freed for results or recordings until an operator frees some, or deletes it. Both go to other homes meanwhile.

**Test.** `SmallDisk.F765ThatStaysFull...` failed without the fix.
