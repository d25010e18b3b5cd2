# F242: a result hid a bad line

**How it showed.** A result's `rtt_ms` was that of the last moment, and a takeover zeroed `loss_permille`. A player whose line had been bad looked like one who held inputs back.

**Fix.** The log carries sums and counts (`entry::Metered`), which the ledger adds up across authorities. Round trips are weighed by ticks, since a bad spell yields few samples.
Logging each authority's mean would have lost the weights. The old entry is still read from recordings.

**Cost.** An entry for each player every 2 s, where it was 10 s, since what is not yet logged is lost with the authority.

**What it stirred up.** The new bytes drew `Links.ANarrowedLinkCosts...` again, and in 3 seeds of 24 one match kept all 60 frames. The first guess was that thinning spared it, and a fix for that changed nothing.
The match was pinned, and had been handed off because a full link shows the first signs of a bad line. A pinned match now stays through those signs. Holding it even when the trunks lose badly slowed the recovery in `Links.FramesDoNotFallAgain...`.
