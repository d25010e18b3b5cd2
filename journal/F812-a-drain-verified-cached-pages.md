# F812: a drain's proof read the other relay's memory, and not its disk

**Found by** a tester, with `drain-verifies-cached-pages`. Forty results or recordings rotted in the taker's file, the drain exited with 0, and all were lost. 0.6.0 has it too.

**Cause.** The reading went through SQLite's cache, and the kernel's. F763's script had more data than the first holds, and so did not show it.

**Fix.** `Database::drop_caches` empties both, for the file and its log. A taker calls it before its first row for a drain, before each reading of its log, and at the first `Seek` of an audit.
Closing any descriptor of a file drops the process's locks on it, so those for `posix_fadvise` stay open until SQLite has closed its own.

**Cost.** Every drain reads cold, and leaves the takers' caches cold. That was not timed on a real disk; [F814](F814-a-drain-stalled-every-disk.md) has a simulated one.

**Left.** The hourly check still reads through the caches, since nothing is given up on its word. A drive's own cache is out of reach.

**Tests.** `SqliteStore.FindsRotBehindItsCacheWhenAskedTo` and `OnDisk.AnAuditReadsTheFileAndNotItsCache` failed without the fix, and the script now passes in both forms.
They all write their rot through the kernel, so none shows that its cache is dropped.
