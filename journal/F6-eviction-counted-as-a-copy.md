# F6: one home's eviction counted as a copy

**Found by** the independent tests of results and recordings (`full-home-not-passed-over`) and of an operator's tasks (`small-budget-drain-loses-recordings`).

**How it showed.** One disk was full for eight seconds, or had a small budget. Recordings then went with one other site, and nothing had said that they were short.

**Cause.** The outbox counted `kEvicted` as held, and the mender dropped a recording that any home had evicted. Both assumed that all homes evict at the same age.

**Fix.** Only `kHeld` is a copy. A home that has evicted or refused pieces tells the others, at once if its room has halved or doubled and otherwise at most every five minutes,
and they sweep. Each home reports its room. An eviction shows that a recording is old only if that home is full and has at least three quarters of our room. Then it is not
copied, except by a drain into room that is spare. Otherwise the next home gets it, and a home takes back what it evicted once it has room to spare.

**The danger** was that full homes would pass old recordings around for ever. A full home still refuses what it has evicted, a drain never offers a recording twice to a home that
evicted it, and a copy keeps its age (F70). `Evictions.ForAgeMakeNoHomePassOldRecordingsAround` holds that, and passes on the old code too.

**Cost.** Homes whose budgets are spent cause a sweep about every five minutes. An evicted recording answers `unavailable` while one of its homes is down, since that one may have it.

**Tests.** `Evictions.ByOneFullDiskLeaveARecordingOnTwoSites`, `HandOver.PassesOverAHomeThatHasEvictedTheRecording` and `Refusals.LeaveASecondCopyOwedUntilThereIsRoom`.
The half of `AreNotCopiedForARestartThatKeptItsDiskNorAfterAnEviction` that forbade a copy after one home's eviction asserted this bug. The test above for age replaces it.
