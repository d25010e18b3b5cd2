# K18: results expired up to a second early (that part is fixed)

**Found by** the project's own notes on [disks and dates](disks-and-dates.md).

**Cause.** A date is a whole second, rounded down, and a result was due as soon as that second was old enough.

**Fix.** The agreed retention is one second longer, so the end of that second counts.

**Left as it is.** When many are due, their rows are emptied late, and lifting the retention spares those. None of them was ever called expired, since a read empties a row
before it says so. Finishing the old retention's work would take away the only way to stop a mistyped one.

**Test.** `Expiry.NoResultGoesBeforeItsTime`.
