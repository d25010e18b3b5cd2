# F1252: the backup of a stopped relay deleted the files that its start needs

**Found by** a tester, with `backup-deletes-kept-log`. On a full XFS, every result was `unavailable` after the next start, until there was room. Nothing was lost.

**Cause.** The manual's `sqlite3` was the last connection, and deleted the log and its index, which F1202 keeps. A full XFS makes no new file.

**Fix.** The manual's command has `-readonly`. Run by root where those files are missing, it makes them, and they belong to the database's owner.

**Not covered.** The earlier command still deletes them. The relay cannot prevent that.

**Test.** `SqliteStore.F1252*` opens the file as the manual says, and failed before. The script holds with the new command.
