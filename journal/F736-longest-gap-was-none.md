# F736: a report said "Longest gap: none" after a freeze

**Found by** a tester, in Chromium: the chart below had a point at 3,042 ms.

**Cause.** The page read only `failover.gap_ms`, and not the gaps after handoffs or the loss of an entry relay.

**Fix.** It shows the longest of every kind that the report has.

**Left.** The lab measures gaps only around takeovers, handoffs, and faults that strike an authority or an entry relay. A wait at another time is in no figure, though the checker convicts it.
Measuring every wait would change what `gap_ms` means in the published figures, so it needs a figure of its own, which was not built.

**Tests.** "the longest gap is the longest of every kind", in `report.test.js`, failed without the fix. `ReportTest.AWaitJustAfterATakeover...` marks what is left.
