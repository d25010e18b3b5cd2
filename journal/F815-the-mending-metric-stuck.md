# F815: the mending metric stayed at 1 once a dead relay had been made up for

**Found by** a tester, with `mending-metric-sticks`. The fix of F772 brought it.

**Cause.** A sweep noted a dead home as awaited even for a recording that it was copying elsewhere. Only that home's return cleared the note.

**Fix.** A recording that will be checked again awaits nobody. If that check finds it short with nowhere to go, it does. This costs nothing.

**The first five minutes.** The metric was also 0 after a plain death, until mending began. It now counts a relay that is lost and still waited for, so it is 1 during any restart too. `Mending.F815*` failed without that.

**Test.** `Mending.IsNoLongerReportedOnceAHomeThatStaysDownIsMadeUpFor` failed without the fix.
