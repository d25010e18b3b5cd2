# F7: tickets were issued though no two homes knew of the match

**Found by** the independent test that held a record of requests to every promise (`island-match-denied`).

**How it showed.** Two sites of seven, cut off together, created matches. The other five answered `no_such_match` for more than half of them while they played.

**Cause.** A birth waited 1 s for two homes, and then went ahead without them.

**Fix.** It never goes ahead without them, and fails after 4 s. So that an island can still create matches, the founder moves the id to the next slot that has two homes in
reach. Such a match can be saved there too. The fallback of leaving a note with the seats' relays is gone, as no ticket depends on it.

**What would not work.** Waiting for both homes' *disks*. Two slow disks of three would then refuse every match, where a slow disk is promised to cost only time. A home that is
asked again while it writes now answers that it has the match in memory, and after 1 s that will do.

**Cost.** A relay that reaches no two homes of any slot answers `503`.

**Tests.** `NoSuchMatch.*` in `tests/control/proof_test.cpp`. The story of a match "born out of its homes' reach" can no longer be set up. Its successor,
`Feed.ReportsALostMatchThatWasBornInAPartition`, holds every seed to the same ending, and to two disks that know of the match.
