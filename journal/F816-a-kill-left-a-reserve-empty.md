# F816: a kill could leave a reserve empty for good

**Found by** a tester. `recordings.reserve` or `results.reserve` had no bytes, so a full disk would have had no room to delete in.

**Cause.** The file is made and then allocated, and `Reserve::replenish` asked only whether it existed.

**Fix.** It goes by the file's size, and allocates what is lacking. That costs one more `stat` for each batch.

**Test.** `OnDisk.AReserveThatAKillLeftEmptyIsFilled` failed without the fix.
