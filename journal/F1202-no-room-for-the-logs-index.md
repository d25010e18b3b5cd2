# F1202: a second restart on a full disk hid every result

**Found by** a tester, with `full-disk-hides-results`. Another program kept the disks full, and after the second orderly restart all 20 results were `unavailable` until there was room. 0.6.0 does the same. Nothing was lost.

**Cause.** An orderly stop deletes SQLite's index of the log, `results.db-shm`. The first restart had spent the reserve, so the index could not be made again, and the file never opened.

**Fix.** Once the disk has refused every kind of write, and the index too, the store reads in SQLite's exclusive mode, which keeps the index in memory. As for [F973](F973-no-room-to-migrate.md), each batch first tries the ordinary way.

Keeping the index's file would not be enough. SQLite truncates it at the first opening, so another program could still take the room.

**Not covered.** At first a log that was not empty was never opened so. [F1251](F1251-root-filled-disk.md) covers it.

**Cost.** In that state a backup can find the file locked. Each start opens it once more.

**Test.** `SqliteStore.F1202*` failed before the fix. The script holds, also after an upgrade.

**A second way.** A tester of this fix left room for the migration's log, but not for the file to take it in, with `log-without-room-hides-results upgrade 60`. The checkpoint at opening threw, so the file never opened.
That checkpoint is there to sync the log, which it does before it moves anything. So on a disk that takes no writes, its failed write now passes. `SqliteStore.F1202SoIs*` failed before.

**A third way.** A full XFS makes no file at all, and nor does a disk that is out of inodes, so the log itself could not be made (`full-xfs-hides-results`, `no-new-files-hides-results`).
So the files are kept after all, the log empty, and the index in memory covers the truncation. `SqliteStore.F1202AStop*` failed before, and both scripts hold. A stop by an earlier release still deletes them.
