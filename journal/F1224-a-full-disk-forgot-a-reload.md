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

**Left by that.** A disk that overwrites nothing still forgets: a full Btrfs, a read-only or failing disk, or a full one whose record outgrows its last block or that has no spare. The cure is to refuse a reload until it is recorded.
That was not tried. Reloads are applied at once and recorded by another thread, and a refusal would also keep a relay with a dead disk from learning of new peers and secrets.

**Cost.** One more small file.

**Tests.** `LayoutFile.F1224*` failed without the fix.

## The record is written first

A reload that changes the homes, or shortens the retention, now has three steps. The control thread judges the file and works out the record that taking it would give (`record_for`). The reload's thread waits until that is durable.
The control thread then judges the file again, and takes it. Meanwhile the writer holds back every other record, or an ordinary one would put the old roster back just before the new one came into force.
If the write fails or is late, the reload is refused and the old record is written again. A start with such a file is refused likewise: it had the same hole.

| Choice | Why |
|---|---|
| 5 s of patience, not 1 s | A write is two or three syncs, and one for the expiry may be under way. At 300 ms a sync, which the field has shown, that is up to 1.8 s. |
| A longer retention needs no disk | Its line is in the mesh file. To refuse it would have results go on expiring against the operator's wish. |
| For a shorter retention the record is only proof that the disk takes one | I first meant to record the new horizon ahead. But one relay's mistyped retention expires nothing, and that relay would then have demanded an `expired_through` that hides sound results. The horizon is written in the beat in which most sites agree on it. |
| What the operator gives up is not written ahead | If the relay dies in between, it only asks again. |
| `layout.spare` stays | Without it nothing would be lost now. But a full disk could take neither new relays nor a shorter retention, which are the two ways out of a full disk, and could not record how far results have expired. |
| Entry relays do not wait | They hold nothing that the record guards. |

A crash between the write and the taking leaves a record of a file that never ran. It has the old roster among its former ones, so it guards more, not less.

**Cost.** Such a reload takes two syncs longer. A relay whose disk is dead learns of no new listed relay until it is mended, though it still takes new secrets, tokens, games and addresses. It also refuses those if they come in one file with a change of homes.

**Tests.** `Program.F1224AReload...` was expected to fail until now. `Program.F1224AStart...` and `LayoutFile.F1224ThatWasWrittenAhead...` are new.
