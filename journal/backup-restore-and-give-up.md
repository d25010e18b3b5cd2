# Commands in place of warnings: backup, restore and give-up

**Problem.** The manual's backup was a line of `sqlite3` with five warnings, two of which were bugs first ([F1252](F1252-backup-deleted-the-log.md), and F612). It left out recordings.
To give results up, an operator deleted the file `layout`. At a start that overrules every guard at once, though the relay had named only the first.

## Backup and restore

A backup is a folder, with `VACUUM INTO` copies made over a read-only connection, and a label that is written last. The command knows no schema, so it also backs up a running relay of 0.7.0.

| Question | Chosen | The other way |
|---|---|---|
| The results that a restore replaces | They move to `before-restore-N` | As a wreck they would be salvaged into the backup, which loses nothing. But an earlier release would then take in rows that it cannot read. |
| The folder's `layout` | It stays, since it knows of later removals and expiry | 0.7.0's manual emptied the folder, and so forgot them. |
| The backup's `layout` | Only with `--for-earlier-release` | It would spare the operator taking `founded` out. But one restored relay would then vouch for the past while the others' disks were merely not mounted. |
| How the relay knows that it is behind | The note of commits is put ahead of both files before anything moves | With the note deleted, a backup of 0.6 or earlier, which has no count, would pass for whole. |
| Whose it is | The label's id, or its name if that id has left the file | A mark of the mesh's secret would also tell meshes apart, but would refuse every backup from before a rotation. |
| Root | It opens the backup, and then becomes the folder's owner | Changing owners afterwards would have root write by whatever links the relay's user had left there. |

On real programs, three relays of 0.7.0 were backed up while they saved matches, were upgraded, were restored for the earlier release, and served and replayed on 0.7.0 again.
A restored relay logs `store_damaged` once, as it does for any file that is behind its note.

## Give-up

Consent is still the deletion of `layout`, which 0.7.0's manual gives and which [F101](F101-absent-layout-taken-for-consent.md) and F705 made safe. A second way into the control plane would have needed all that again.
The command adds what the deletion lacked. For a stopped relay it runs the start's own guards, and lists every objection, a wait for removed relays and a damaged record. For a running one it shows the refusal that the deletion will overrule.
If there is none it deletes nothing, and it never overrules a site's missing id or a lowered `version`.

At first a stopped relay's consent was not tied to the file that the command read. [Trying it](F1965-the-operators-commands-tried.md) showed that to be a loss, so there the command now replaces `layout`.
