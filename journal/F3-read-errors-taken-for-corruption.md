# F3: a failed read was taken for corruption

**Found by** the independent test of results and recordings (`passing-read-errors-lose-results`, `one-read-error-drops-recordings`).

**How it showed.** Two seconds of EIO made a relay set a sound `results.db` aside, and every result then answered `no_such_match`. One EIO on
`recordings.db` cost every recording that had no second copy.

**Cause.** SQLite's `unixRead` turns EIO into `SQLITE_IOERR_CORRUPTFS`, and its virtual machine turns that into `SQLITE_CORRUPT`. We believed the code.
The salvage then ran once, during the same fault. Recordings had no salvage.

**Fix.** On `SQLITE_CORRUPT` the store asks the file and its log for `SQLITE_FCNTL_LAST_ERRNO`. If a system call has failed, the error is a failed read:
the database is closed, which clears that errno, and the job is tried again or fails. A minute later the store reads the whole file itself. Only if some
pages read and others do not is the file set aside. A wrong verdict is harmless now too, because the salvage (F4) loses no page that it can ever read.

**What would not work.** `sqlite3_system_errno`, which the report suggested: SQLite records it only for `SQLITE_IOERR` and `SQLITE_CANTOPEN`, and the code
has been changed by then. Never setting a file aside for read errors would let one bad sector fail a store for good.

**A wrong step.** The tests replace `pread`. My first version was not exported, since the project hides symbols, so SQLite never met a failure, and the tests
"failed without the fix" for the wrong reason. That showed when they still failed with it. I ran them against the old code again.

**Cost.** A bad sector in a page that every job needs fails the store for about two minutes. After that its rows count as damaged, and are denied if no other
home has them, though the page is still tried every minute.

**Tests.** `Results.ReadErrorsCostOnlyTime`, `AFileThatCannotBeReadAtAllIsWaitedForWithoutEnd`, `ASectorThatStaysBad...` and
`Recordings.OneReadErrorCostsNothing`, in `tests/store/salvage_test.cpp`.
