# F176: `mesh check` was silent about a disk that left no room for recordings

**Found by** an outside test of the operator's tools, as a lead from reading.

**How it showed.** With between 1 and 2 GiB free, a relay evicts all its recordings and refuses new ones. Its status and `mesh check` said nothing. Only an alert on the metrics did.

**Cause.** Recordings give way at 2 GiB, and the disk is called nearly full at 1. `recordings_trouble` reported failures alone.

**Fix.** It now also says when the disk, and not the budget, leaves no room. I first meant to set the store's `trouble`, but that makes its answers count as those of a failed disk.

**Test.** `OnDisk.SaysWhenTheDiskAndNotTheBudgetLeavesNoRoom`.
