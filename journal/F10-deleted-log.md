# F10: results were saved into a log that had been deleted

**Found by** the independent test of faults from public reports (`deleted-wal-loses-saved-results`).

**How it showed.** After `results.db-wal` was removed under a running relay, results got their 200, and a crash lost them.

**Cause.** `SQLITE_FCNTL_HAS_MOVED` looks only at the main file, and it was asked only before a transaction.

**Fix.** Both stores remember the inodes of the log and its index, and compare them before and after each transaction. If one differs, nothing of that transaction is
acknowledged, the log is moved into the file through the descriptor that is still open, and the database is opened again. Repair then starts over, in case that checkpoint failed.
Nothing else was tried.

**Cost.** Four `stat` calls a batch. What was in the log when it was deleted is exposed until the next job, which is at most a second away.

**Test.** `Results.AreNotSavedIntoALogThatWasDeleted`.
