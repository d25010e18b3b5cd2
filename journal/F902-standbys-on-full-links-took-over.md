# F902: standbys whose own links were full took over

**Found by** `BadLines.FullMatchesTakeTurnsWithEveryLinkAtAThirdOfItsTraffic`, which failed on its own seed after unrelated changes, and on 10 of 48.

**Cause.** When every link fills at once, a match's log can stand for over 600 ms while pulses still pass. Its standbys then gave up an authority that they heard, though they were no better off. Some players waited 2.3 s.

**Fix.** While both its own link and the authority's are full, a standby waits 1.2 s longer for commits, as it does when both are starved of time. An authority that is not heard is given up as soon as before. No seed of the 48 fails.

**Cost.** On such links, an authority that is heard and never commits is replaced 1.2 s later.

**Left.** A few matches are still handed off in the first 400 ms, before their heirs have said that their links are full too.

**Test.** That story, which failed without the fix.
