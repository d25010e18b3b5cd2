# F814: one drain blocked the disks of all other homes

**Found by** a tester, with `drain-stalls-every-disk`. At 10 ms for a page's first read, saving a result took 10 s at the median and up to 22 s, and sound disks counted as hung. The fix of F763 brought it.

**Cause.** A taker read 1,000 rows in one batch on the store's only thread, however slow the disk.

**Fix.** Batches begin at 16 rows, double while one takes under 100 ms, and halve otherwise. In the script a result now takes 0.4 s at the median and 1.3 s at most, against 0.2 s with no drain.

**Left.** That drain of 10,000 results still takes 110 s, against 0.5 s in 0.6.0, which read nothing back. The reads are random; reading in the file's order would be quicker, and was not tried.
A batch is at least one slot, so a very large store on a slow disk still has long ones.

**Test.** `DrainProof.IsReadFromASlowDiskAFewRowsAtATime` failed without the fix.
`DrainProof.IsQuickThoughTheOtherDiskIsSlow` shows what is left, in simulated time, and is expected to fail.
