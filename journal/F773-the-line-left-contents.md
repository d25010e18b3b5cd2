# F773: results that had expired only by `expired_through` kept their contents

**Found by** a tester's `storage/expired-line-keeps-contents`. A relay was away while 20 results expired and the retention was lifted. It kept them for good, and so did a restored backup.

**Cause.** Tidying listed copies by the retention alone, and repair compares only ids.

**Fix.** The disk also lists the copies up to the agreed line, a block at a time. To empty them all would make a mistyped line final. So a home empties one only if another home has, or if it had itself found that date due and the usual wait for the others is over.
The second rule mends a case that the script does not have: results that waited for a silent home when the retention was lifted stayed on *every* disk.

**Not covered at first.** If every disk is restored from a backup, nothing but the line says that a result expired, and it is hidden but kept.

**Cost.** While any copy is hidden by the line alone, one block of up to 256 is asked about each second.

**Tests.** `Retention.AHomeThatWasAwayUntilItWasLifted...` was expected to fail until now. `Retention.F773...` and `SqliteStore.F773...` failed without the fix.

**Why the rest stayed.** After every disk is restored, the disks and the file are byte for byte those of a mesh whose line was mistyped, and which never expired anything. `Expiry.TheLineEmptiesNothing...` demands that this one keep its results.
So no rule can pass both tests. A line that relays had signed would tell them apart.

## The line proves itself

Relays now ask for `expired_through = 1790000000_482137`. The last six digits check the date, under the mesh's secret. A line that passes says that a relay of this mesh had found the date due, which is what a home's own record said before, so `Tidying::may_empty` takes either.

| Choice | Why |
|---|---|
| An underscore | TOML reads it as one number. A script that picks the digits after `=` out of the log gets the plain date, which works as it did. |
| Keyed by the secret | With a plain checksum, a line that was copied from a test mesh's file would pass, and delete results for good. |
| A line that fails is not refused | It may be a sound one from before a rotation of the secret. It hides, as a plain one does. |

**Left.** A plain line, or one from before a rotation, is no proof. A relay whose own record bears it out logs `expiry_line_unproven` with the line to write. One wrong line in a million passes.

**Tests.** `Retention.F773WhatHadExpiredIsEmptiedAgain...` was expected to fail until now. `Expiry.TheLineEmptiesNothing...` is unchanged. `Expiry.WhatWasDueStaysGone...` asserted that the line empties nothing: it now asserts that of a plain line, and the opposite of a proven one. `Program.F773OnlyTheLine...` tries mistyped lines and a rotation.
