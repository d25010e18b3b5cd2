# F129: the date through which results have expired is up to an hour stale after a stop

**Found by** the independent test of the fixes to stored data, from reading that of F12.

**How it shows.** The retention is lengthened across a stop of the whole mesh, a backup is restored, and three homes of five are down. All 30 results that had expired in the last hour are given out.

**Cause.** That date is written in steps of an hour, and exactly only when a running relay sees the retention lengthen.

**Still open,** with no fix tried and no test. The step could be added to the date as it is read.
