# F855: one flipped bit in the write-ahead log dropped every later result

**Found by** a tester. A lone relay was killed, one bit of `results.db-wal` flipped, and 30 saved results then answered 404. Nothing was logged.

**Cause.** SQLite takes the first bad frame for the torn end of the log. The salvage could read such a log, but nothing called for one.

**Fix.** Before either database is opened, its log is read. Every commit is synced before the next begins, so a bad frame with two commits after it is damage. The file is then set aside and salvaged.

**What is left.** Damage to the log's last transaction looks just like a torn write. Damage to the 32 bytes of its header is not always noticed. In a larger mesh, repair brings those results back.

**Cost.** One reading of the log, a few MiB, at a start after a crash.

**Test.** `Results.F855...`. It failed without the fix, and also checks that a torn end starts no salvage.
