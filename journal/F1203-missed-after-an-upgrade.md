# F1203: a reader who had every ending was told `missed`

**Found by** a tester, with `replaced-keeper-says-missed`. It takes a retention, and a keeper that gets a new disk at the upgrade or after four days down. No ending was lost, and 0.6.0 says nothing. F854's fix caused it.

**Cause.** A keeper takes a rewound, partial log for a gap if its own last pull from it is 3.5 days old. The migration dated every pull 0.

**Fix.** The migration dates them by the newest rows of the keeper's own log.

**Left at first: the relay that was four days down.** The keeper cannot tell a log that was down from one that it could not reach, which may have taken endings and lost them with its disk.
Going by its last pull from *any* log would hide a true gap in that case, and a false `missed` costs the reader only a reconciliation.

**Tests.** `SqliteStore.F1203TheUpgrade*` failed before the fix, and the script holds.

## A gap takes two logs

The keeper need not know why one log went unread. Every saved ending is in the logs of two sites, so it is lost to the keeper only if both skip it (`control/endings/skips.h`). A log that skips after 3.5 unread days now leaves a gap only if:

- a log of another site has skipped too since we last pulled from this one. The last such skip is a row of `pulled`, so that a restart does not forget it; or
- a log of another site has been unread for as long. It may be dead, and then we would never see it skip.

The disk dates a pull only when it brings rows, so an idle log would look unread. The feed therefore says which logs it has lately read to the end, and the disk's dates serve only after a restart.
In a mesh of two the second copy was in the keeper's own log. If the other log has *trimmed* what the keeper never took, the keeper is from a backup, and that still counts as a gap.

**Not chosen.** Waiting for the unread log before deciding. Readers would pass the place meanwhile, and a dead relay would never answer.

**Left.** `missed` means "may have". A keeper still says it when two sites' logs were out of reach for the same 3.5 days and one comes back with a new disk, since the disks in reach are then the same whether or not an ending is gone.

**Tests.** `SqliteStore.F1203ALogThatWasOnlyDown...` was expected to fail until now, and now also names the other logs, as the feed does. Two more hold the true gaps. `Retention.F1203...` shows it on a mock mesh, and failed without the fix.
