# F70: a copied recording counted as new

**Found by** the second independent test of an operator's tasks.

**How it showed.** Removing relays from a mesh with spent budgets evicted recordings that were seconds old, and kept much older ones.

**Cause.** A store ordered recordings by its own count of writes, so whatever the mender brought was the newest.

**Fix.** The count now follows the machine's calendar, in microseconds, and never goes back. A piece from a disk travels with its recording's age, and the receiver dates it
that much earlier. An age, unlike a date, does not depend on two calendars agreeing. Recordings of earlier releases keep their small numbers, so they are the oldest, in their old order.

**What failed.** The simulated disks had no calendar, so their ages were counts of writes, and the story still showed the bug. They now get the machine's time.

**Cost.** A copy is younger than its source by the time that it waited in the sweep.

**Test.** `RecordedMatches.OneThatWasMendedIsStillEvictedBeforeANewerOne`.
