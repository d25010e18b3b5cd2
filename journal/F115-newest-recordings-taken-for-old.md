# F115: the newest recordings were taken for old ones

**Found by** the independent test of the operator's tools, by reading F90's fix, and shown on real relays.

**How it showed.** All three budgets were spent. One disk was full for a second, and that relay evicted everything. The newest recordings then stayed on one site, and a drain that exited 0 lost 18 of the newest 40.

**Cause.** The others refilled that relay from the oldest on, until it had no spare room. From then on it was a full home that had evicted each remaining recording, which passed for proof of age.

**Fix.** A home that says that it evicted a recording also says how old those are that it keeps. Ours is old only if it is at least that old. Otherwise the home takes it back, and evicts its oldest.
Homes date a recording a little differently, so the line lies an eighth of the way from its oldest to its newest. An exact line would hand a recording back just after it had aged out, and fail the drain when it went again.

**What failed.** With only that margin, `Evictions.ForAge...` passed a recording around. Its recordings are microseconds apart, and the two ages are read at different moments. The line now allows two seconds for that.

**What I did not do.** Sweep from the newest. That would hide this case, and leave the same wrong inference for a sweep that is slower than the matches.

**Cost.** Such a refill writes up to an eighth of a budget twice.

**Tests.** `RefilledHomes.*`, both seen to fail without the fix.
