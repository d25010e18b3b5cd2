# A test that raced the first sweep

**Problem.** CI failed once under the address sanitizer, and the end of its log did not say which test. The summary now names each failed test with its first lines.

**Finding it.** I expected the audit's test, which had met false refusals. Six rounds of the 188 tests on real relays never failed that one. But
`Recordings.OfFortyFiveMinutesComeWholeFromPiecesOnSeveralSitesOrNotAtAll` failed in four. That it was CI's failure is likely, and not proven.

It damages pieces in two running relays' files, and expects a download to break off after its status has been sent. Two seconds after their start, those relays note the calendar and sweep their recordings.
With gcc the test was over the damage by then, and under the thread sanitizer it came well after. Under the address sanitizer its first download takes just those two seconds.

| | Failures in 24 runs |
|---|---|
| As it was | 12, of which 10 logged `database is locked` |
| The store takes its write lock as a transaction begins | 3, none with that line |
| The test also waits for the first sweep to end | 0 |

**The store's fault.** It set a busy timeout of a second, which SQLite ignores when a transaction that has read comes to write. So another program's briefest lock made it refuse a whole batch and reopen the file.

**The test's fault.** A sweep that finds the damage first drops those pieces, and the download is then rightly refused at once. The test's assertions are unchanged.

`results.db` keeps its deferred transactions: it must go on answering reads when it cannot write.
