# F1224: a relay on a full disk forgot its reloads at the next start

**Found by** a tester, with relays that ran as an ordinary user on an ext4 that root had filled, or on an XFS that was kept full. 0.6.0 does the same.

| Script | After a restart |
|---|---|
| `full-disk-forgets-new-homes` | The relays took the file from before two homes were added, and denied 7 to 14 of 30 saved results |
| `full-disk-forgets-expiry` | They took a file without the retention, and served 200 expired results |
| `full-disk-forgets-removals` | A relay that had missed nothing refused to start |

**Cause.** `layout` is replaced by a new file, which such a disk does not give. The relay warned, and went on under the new mesh file. So the guards at the next start judged by an old record.

**Fix.** Each ordinary write also keeps `layout.spare` at least as large. If the draft fails, the record is written over the spare's blocks, synced, and exchanged with `layout` in one rename. The old record is then the spare.
The spare is never read, so the format is the same. All three scripts hold, and the first on XFS too.

A tester of that deleted `layout` on the full disk, to overrule a refusal (`deleted-layout-stays-deleted`). An exchange needs both files, so it was never written again. The spare now takes its place. That uses the spare up, so the next reload is forgotten, and the script still shows. 283 kills during such reloads tore no record.

**Not chosen.** Always writing so. A copy of the folder that is made by hard links would then be overwritten.

**Open.** A disk that overwrites nothing still forgets: a full Btrfs, a read-only or failing disk, or a full one whose record outgrows its last block or that has no spare. The cure is to refuse a reload until it is recorded.
That was not tried. Reloads are applied at once and recorded by another thread, and a refusal would also keep a relay with a dead disk from learning of new peers and secrets.

**Cost.** One more small file.

**Tests.** `LayoutFile.F1224*` failed without the fix. `Program.F1224*` is expected to fail.
