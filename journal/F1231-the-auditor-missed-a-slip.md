# F1231: the auditor judged a verdict before it knew of a slip

**Found by** tracing the simulator's seed 721014060 (`--entries`), a part of F1211. An input seemed to have left 139 ms after its tick was due, and was called 6 ticks of 20 ms late.

**Cause.** The match's only seat was paused for 6 s. Its clock stood at tick 189, 52 past its last record, so 6 was right for tick 184.
The auditor reads clocks at the end of a turn. A lone seat commits at once, and so tells its verdicts in the very turn in which its clock slips. They were judged by a clock that had run on.

**Fix.** That check waits until a shard next ends a turn. Its limits are the same. It does not wait for the authority's own shard, which may die first, so one that is stopped inside that turn could still be convicted wrongly.

**Tests.** `TimelyInputs.F1231...` and `AuditingAnEarlyVerdict.F1231...` failed under the old rule. Two more of that suite must convict, and do under both rules.

**Cost.** None: the product is unchanged.
