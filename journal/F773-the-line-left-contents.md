# F773: results that had expired only by `expired_through` kept their contents

**Found by** a tester's `storage/expired-line-keeps-contents`. A relay was away while 20 results expired and the retention was lifted. It kept them for good, and so did a restored backup.

**Cause.** Tidying listed copies by the retention alone, and repair compares only ids.

**Fix.** The disk also lists the copies up to the agreed line, a block at a time. To empty them all would make a mistyped line final. So a home empties one only if another home has, or if it had itself found that date due and the usual wait for the others is over.
The second rule mends a case that the script does not have: results that waited for a silent home when the retention was lifted stayed on *every* disk.

**Not covered.** If every disk is restored from a backup, nothing but the line says that a result expired, and it is hidden but kept.

**Cost.** While any copy is hidden by the line alone, one block of up to 256 is asked about each second.

**Tests.** `Retention.AHomeThatWasAwayUntilItWasLifted...` was expected to fail until now. `Retention.F773...` and `SqliteStore.F773...` failed without the fix.

**Why the rest stays.** After every disk is restored, the disks and the file are byte for byte those of a mesh whose line was mistyped, and which never expired anything. `Expiry.TheLineEmptiesNothing...` demands that this one keep its results.
So no rule can pass both tests. A line that relays had signed would tell them apart, but that is a new form of the setting, and was not built.
