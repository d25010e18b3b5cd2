# F862: homes with an old disk denied live matches

**Found** by a tester: `old-disk-denies-live-match`.

**Cause.** Repair asked for births only while refilling, or after a change of homes. A home that was down at a birth, or whose disk went back in time, counted as caught up without them.

**Fix.** It asks in its first pass with each peer of every stint.

**Cost.** After a restart, the ids of running matches cross once between each two homes.

**Test.** `AnOldDisk.F862...`, which failed without the fix.
