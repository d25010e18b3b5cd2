# K1: two edits, each with a restart, passed the guard

**Found by** the review of known bugs (`k1-two-restarts-drop-every-home`).

**How it showed.** Five or six of 64 saved results answered `no_such_match`, and every relay said that it was caught up.

**Cause.** Earlier layouts were kept in memory, and each start overwrote the one on disk. The file was not synced, and one that could not be parsed counted as deleted.

**Fix.** Format 2 of `layout` holds the whole lineage of F1, ends with a mark, and is synced before it is renamed into place. A file that is empty or cut short
gives nothing up: the relay starts, but denies no result and drops no relay until another has told it the past. A file of 0.4.0 is read as a change that is not
finished, since it cannot say otherwise. A thread of its own writes the file, and tries again while the disk refuses, so a reload no longer waits for that disk.

**What I dropped.** Refusing to start on a damaged file: one small file would then keep a relay down that its peers can put right. And writing it as a job of the
results' store, which would have ordered it before any result, but made it fail with every fault of `results.db`.

**Cost.** A crash in the milliseconds between a reload and the write leaves the older record. The relay's peers still have the newer one. 0.4.0 cannot read format 2,
and starts as if there were no file.

**Tests.** `Guard.RemembersAnUnfinishedChangeAcrossRestarts`, and `LayoutFile.*` in `tests/relay/layout_record_test.cpp`.
