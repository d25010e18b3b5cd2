# F973: an upgrade on a full disk hid its results

**Found by** a tester, with `full-disk-start twice upgrade`. 0.6.0 had spent the reserve, and after the upgrade all 30 results were `unavailable`. A full disk is promised to be read.

**Cause.** The migration to version 6 could not commit, so the file never opened.

**Fix.** Once the disk has refused every kind of write, the store migrates in a transaction that it leaves open, and reads through that. A job that would change anything fails. Each batch tries the real migration first.

**Not covered.** A migration from before 0.6.0 of a large file does not fit SQLite's cache, and fails as it did in 0.6.0. Nothing expires until the migration has found a few pages of room.

**Cost.** In that state each batch opens the file three times.

**Test.** `SqliteStore.F973*` failed without the fix.
