# F124: a drain took the courier, and froze a match

**Found by** the independent test of the fixes to seats, from reading that of K24, which caused it.

**How it showed.** On three sites with one dead trunk, the third relay was drained. It exited with 0 in under 2 s, and the match stood still until it was back. 0.4.0's drain waits.

**Cause.** A seat may leave if a majority stays. A standby that is reached only through a courier now counted as staying, though its courier was the relay that left.

**Fix.** Such a standby does not count. That is so whoever its courier is, since each end chooses its own, and the authority knows only one of the two.

**Test.** `Couriers.KeepTheirSeatsInADrainUntilTheTrunkIsBack`, in which players waited over 6 s before the fix.
