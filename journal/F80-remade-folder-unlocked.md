# F80: a data folder that was made again had no lock

**Found by** the independent test of the operator's tools.

**How it showed.** After a running relay's folder was deleted, a second relay started on the new one, and both wrote one `results.db`.

**Cause.** The store made the folder again, and kept its lock on the deleted one.

**Fix.** Whenever it opens its file, the store checks that the folder it has locked is the one at that path, and otherwise locks that. If another relay was quicker, its jobs fail and say so.
`layout` and the recordings share that lock since [F145](F145-layout-in-anothers-folder.md).

**Test.** `RemadeFolder.IsLockedAsTheFirstWas`.
