# F85: a bad sector in an old wreck cost a minute at every start

**Found by** the independent test of F3's and F4's fixes, which had caused it.

**How it showed.** A sound store answered nothing for 60 s after each start.

**Cause.** That the wait for the sector had run out was known only in memory.

**Fix.** An empty file whose name ends in `-waited` records it. Such a wreck is still read at each start and tried again every minute, but holds nothing up. I did not mark it as salvaged, since it
could then be deleted while its sector might yet be read.

**Test.** `OldWreck.ASectorThatStaysBadIsNotWaitedForAgainAtEachStart`.
