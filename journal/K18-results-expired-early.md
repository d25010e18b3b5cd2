# K18: results expired up to a second early, and came back if they were emptied late

**Found by** the project's own notes on [disks and dates](disks-and-dates.md).

**Cause.** A date is a whole second, rounded down, and a result was due as soon as that second was old enough.

**Fix.** The agreed retention is one second longer, so the end of that second counts.

**Emptied late.** When many are due, their rows are emptied late, and lifting the retention brought those back. Finishing the old retention's work would take away the only way to stop a mistyped one.
So the rows stay, and such results come back. That is part of [F123](F123-backups-outnumber-marks.md), whose fix was undone.

**Tests.** `Expiry.NoResultGoesBeforeItsTime`, which failed before. `Expiry.WhatWasDueStaysGoneThoughNoHomeHadEmptiedIt` is expected to fail.
