# F855: one flipped bit in the write-ahead log dropped every later result

**Found by** a tester. A lone relay was killed, one bit of `results.db-wal` flipped, and 30 saved results then answered 404. Nothing was logged.

**Cause.** SQLite takes the first bad frame for the torn end of the log. The salvage could read such a log, but nothing called for one.

**Fix.** Before either database is opened, its log is read. Every commit is synced before the next begins, so a bad frame with two commits after it is damage. The file is then set aside and salvaged.

**What is left.** Damage to the log's last transaction looks just like a torn write. Damage to the 32 bytes of its header is not always noticed. In a larger mesh, repair brings those results back.

**Cost.** One reading of the log, a few MiB, at a start after a crash.

**Test.** `Results.F855...`. It failed without the fix, and also checks that a torn end starts no salvage.

## The header and the last transaction

Nothing inside the log tells a damaged last transaction from a torn one. Only the relay knew that it had confirmed it.

| Option | Outcome |
|---|---|
| Follow each commit with an empty one | Dropped on paper. It doubles the syncs, and a zeroed tail hides both. |
| Salvage after every crash with a bad tail | Dropped on paper. Ordinary power cuts would copy the whole store. |
| **Count the commits in the file, and repeat the count beside it** | Built. It also mends [F103](F103-layout-outlived-its-results.md). |

`results.commits` is written after the sync and before any outcome leaves. It is not synced, so it can be behind, but never ahead of a sound file.
The count is read through a read-only connection, since closing any other would move the log's good part into the file and delete the rest.
A file that is behind counts as damaged, and is salvaged if it has a log. A header that fails its checksum no longer gives the salts: the first frame whose checksum follows from its predecessor's does.

**Left.** A row that is itself on the bad page is gone from that disk, but the loss is now logged, and repaired if there is another relay.
After a power cut the note can be half a minute old, and damage to the last transaction then still passes for a torn write.

**Cost.** One more page in the log, and one small unsynced write, for each transaction that changes anything. results.db is version 6.

**Test.** `Results.F855DamageToTheLogsHeader...` failed without the fix. The older test called a *confirmed* transaction torn; it now crashes before the confirmation, and demands the same.

## After a power cut

**Fix.** The note is now synced too, before any outcome leaves. So it has every confirmed transaction, and a file that lacks one is damaged, whatever its log looks like.

**Cost.** A second sync, of one block in place, for each batch that writes. On a busy machine `mesh_scale store` made 397 single puts a second with it, and 370 and 1,009 in two runs without, so the noise hid it. Expect up to half the rate where syncs are slow.

**Test.** `Results.F855DamageToTheLastTransaction...` took for granted that a cut leaves the old note. It now leaves the note as it was last synced, and demands the same. That form failed without the fix.
