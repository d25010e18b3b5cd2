# F148: the recordings of 0.4.0 got wrong ages, and newer ones were evicted first

**Found by** an outside test of the operator's tools, on a real 0.4.0 that was upgraded and then lost two sites.

**Cause.** 0.4.0 dates a recording by a count of its file's writes, which was read as microseconds since 1970. Counts of different files mean nothing to each other, and a copy's time in transit outweighed them.

**Fix.** When such a file is opened, its counts become dates: back from now, at a second for each write.

**Not covered.** Those ages are estimates. A relay that wrote more slowly than the others has its recordings taken for younger.

**Test.** `OnDisk.RecordingsOfAnEarlierReleaseHaveAgesThatOtherRelaysCanCompare`.
