# F1226: an opening that failed deleted the log, with saved results in it

**Found by** a tester, with `failed-open-deletes-log`. A relay that had been killed started while `results.db-shm` flipped between immutable and writable. `results.db-wal` was then gone, and a mesh of one relay denied 20 of 20 saved results. 0.6.0 does the same.

**Cause.** The opening failed on the index. As it closed, SQLite opened the index again, now read-only. The tester's trace shows that its checkpoint took the failed lock for a busy reader, reported success, and deleted the log.

**Fix.** Every connection makes its own checkpoint before it closes. Unless that has moved every frame, SQLite is told to leave the log alone. The script, which lost results in 7 of 7 runs, then held for 183 starts.

**Not chosen.** Leaving the log until the opening has succeeded. That would cover only one of the places where a connection closes.

**Cost.** None that matters: the checkpoint is the one that closing made anyway.

**Test.** `SqliteStore.F1226*` failed without the fix. It has the index refuse in that order.
