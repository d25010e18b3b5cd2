# F1203: a reader who had every ending was told `missed`

**Found by** a tester, with `replaced-keeper-says-missed`. It takes a retention, and a keeper that gets a new disk at the upgrade or after four days down. No ending was lost, and 0.6.0 says nothing. F854's fix caused it.

**Cause.** A keeper takes a rewound, partial log for a gap if its own last pull from it is 3.5 days old. The migration dated every pull 0.

**Fix.** The migration dates them by the newest rows of the keeper's own log.

**Open: the relay that was four days down.** The keeper cannot tell a log that was down from one that it could not reach, which may have taken endings and lost them with its disk.
Going by its last pull from *any* log would hide a true gap in that case, and a false `missed` costs the reader only a reconciliation. So it stays, as a known issue.

**Tests.** `SqliteStore.F1203TheUpgrade*` failed before the fix, and the script holds. `SqliteStore.F1203ALog*` is expected to fail.
