# F719: `mesh check` missed a calendar that was far off

**Found by** a tester, with `upkeep/mesh-check-misses-far-clock`: one of two sites was two hours ahead.

**Cause.** A relay measured its error against the agreed calendar, and said 0 if the sites were too far apart to agree on one.

**Fix.** It then measures against the median of those that it hears. Of two sites, both report the difference, since neither can know which is wrong. The status, the metric and `mesh check` all use that figure. It costs nothing.

**Test.** `OneWrongRelay.ACalendarIsReportedThoughTooFewSitesAreLeftToOutvoteIt`.
It was seen to fail without the fix.
