# F168: another mesh's expiry got past the repair of F159

**Found by** an outside test of the first repair of [F159](F159-newcomer-brings-its-expiry.md).

**How it showed.** A mesh with no retention answered `result_expired` for all its results, after two relays of another mesh joined by reloads 2 s apart, or after one came from a mesh with the same ids.

**Cause.** A relay dropped the date once, and took it back from a fellow that had yet to reload. And rosters were compared by ids alone.

**Fix.** The fix of [F123](F123-backups-outnumber-marks.md) is undone: a live copy never counts as expired on another relay's date.

**Cost.** F123 is open again.

**Tests.** `Expiry.NorDoTwoSuchRelaysThatJoinByReloadsSomeSecondsApart` and `Expiry.NorDoesADiskFromAMeshWithTheSameIds`. Both fail with that date put back.
