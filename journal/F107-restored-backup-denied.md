# F107: results in a restored backup were denied while they were being copied

**Found by** the independent test of the operator's tools, by reading the guard against the steps of a restore, and shown on real relays.

**How it showed.** A relay was added after a backup, every disk was lost, and the backup was restored. 220 of 3,220 reads answered `no_such_match`.

**Cause.** A backup has no `layout`. The restored relay compared with the empty ones at once, concluded that the mesh had no past, and told them so. Its own disk showed otherwise: it held slots whose home it no longer was.

**Fix.** A relay that starts with no record, and holds such a slot, lists the present roster as a former one before it answers any comparison. Whoever calls the past known has compared with it or with one that has, so
all inherit that, and nobody denies a result until it has compared with every relay.

**What I dropped, on paper.** Doing so in every new mesh. A relay that died just after the first start would then hold up every `no_such_match`.

**Cost.** After such a restore, `no_such_match` is `unavailable` until every relay has been up.

**Test.** `MidChange.ABackupFromBeforeAChangeIsNotDeniedWhileItIsCopied`, which counted 213 denials in 400 reads without the fix.
