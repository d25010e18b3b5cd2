# F741: a small budget evicted last copies

**Found by** a tester's `storage/small-budget-evicts-last-copies`, which lost a quarter of the recordings after a drain, and a tenth with one site.

**Cause.** A drain counted any copy. A full relay evicted first, and told the other holder only every five minutes.

**Fix.** There are three parts.

- A relay that is seven eighths full sweeps its oldest quarter, and copies those to two homes that would outlast it (`EvictionCheck`). With equal budgets none would, and nothing moves.
- Evictions that outrun this check are news at once.
- A drain counts a copy on a much smaller budget only if every relay is up and none is larger. From 256 MiB on, any budget will do, since the check then has time. Otherwise each restart beside a 2 GiB relay would copy gigabytes.

To refuse new pieces until the oldest were passed on was dropped on paper: a full disk must give room to results at once. So a last copy can still go, if its second was lost with a disk and a burst outruns the check.

**Cost.** A full relay asks the homes about each recording about twice before it evicts it. While bursts outrun a tiny budget, the others sweep every few seconds. A drain beside one waits for a larger relay that is down.

**Tests.** `Evictions.ByASmallBudget...`, `Evictions.InABurst...` and `DrainProof.CountsOnNoSmallBudget...` failed without the fix. The script holds, also with `crash`.
