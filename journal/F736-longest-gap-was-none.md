# F736: a report said "Longest gap: none" after a freeze

**Found by** a tester, in Chromium: the chart below had a point at 3,042 ms.

**Cause.** The page read only `failover.gap_ms`, and not the gaps after handoffs or the loss of an entry relay.

**Fix.** It shows the longest of every kind that the report has.

**A second cause.** The lab measured gaps only around takeovers, handoffs and faults, so a wait at another time was in no figure. The timeline now also has every wait of 250 ms, found by the code that fleets use. `gap_ms` keeps its meaning.

**Tests.** "the longest gap is the longest of every kind", in `report.test.js`, failed without the first fix. `ReportTest.F736*` was expected to fail until the second.
