# F1251: one restart on a disk that root had filled hid every result

**Found by** a tester, with `root-filled-disk-hides-results`. Relays ran as an ordinary user on ext4. After one restart all 100 results were `unavailable` until there was room. 0.6.0 does the same. Nothing was lost.

**Cause.** ext4 keeps 5% for root, so neither the reserve nor the truncated index gave the relay any room back. The log was not empty, and F1202 kept the index in memory only for an empty one, lest closing destroy a damaged tail.

**Fix.** A connection with its index in memory closes with no checkpoint, and so leaves any log as it found it. The check for a lost end still comes before the store opens the file. Its jobs run in a transaction that is never committed.

**Cost.** In that state each batch reads the log several times, and tries a checkpoint. A backup can find the file locked.

**Tests.** `SqliteStore.F1251Results*` failed before the fix. `F1251Such*` shows that a damaged end is still salvaged, and died of F1250 before. It also passes if closing makes a checkpoint but keeps the log. The script holds, after SIGTERM and SIGKILL.
