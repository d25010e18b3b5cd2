# F129: the date through which results have expired is up to an hour stale after a stop

**Found by** the independent test of the fixes to stored data, from reading that of F12.

**How it shows.** The retention is lengthened across a stop of the whole mesh, a backup is restored, and three homes of five are down. All 30 results that had expired in the last hour are given out.

**Cause.** That date is written in steps of an hour, and exactly only when a running relay sees the retention lengthen.

**Fix.** It is written in steps of 5 s, and a copy up to 10 s younger is doubted too. If all homes answer and only one has a mark, it is given out: that is [F123](F123-backups-outnumber-marks.md).

**What I dropped, on paper.** Adding the step as the date is read. Each restart would have moved it on, and passed that to the others.

**What it broke.** A `layout` that the operator had deleted came back within 5 s, before the reload that was to give results up. It is no longer written again for the expiry alone (`LayoutFile.ThatWasDeletedIsNotWrittenAgain...`).

**Cost.** With a retention, `layout` is synced every 5 s. In its last 10 s a result is `unavailable` while two of its homes are down.

**Test.** `Expiry.WhatWentJustBeforeAStopStaysGoneUnderALongerRetention`, which failed before. Its case with all homes up is expected to fail for F123.
