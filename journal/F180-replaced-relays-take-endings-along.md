# F180: replacing every relay lost the endings of expired results

**Found by** an outside test of the operator's tools. With a retention of under a week, it added three relays and removed the old ones as documented, each once all had caught up.
A reader then lacked 24,252 of 36,000 endings, and was not told `missed`.

**Cause.** An expired result has no ending, so repair cannot carry it. It is only in logs, which new keepers copy at a page for each round trip. "Caught up" did not wait for that.

**A wrong guess.** This had been a lead, and I had put it aside by reading: I thought that a keeper's copying would always outrun three rounds of repair. It does with 8,000 endings, and not with 36,000.

**Fix.** A keeper is caught up only when it has been to the end of every log since the homes changed. In a large mesh that could take days, so it is enough if both other keepers say that they have.

**What I dropped, on paper.** Calling a keeper whole because it has copied a whole keeper. Two that had each overlooked a silent relay would then vouch for one another.
And making the guard refuse the next edit, which would keep unknown ids `unavailable` for as long as the copy takes. So an operator who does not wait can still lose such endings.

**Cost.** After an edit that replaces two keepers, "catching up" lasts until their logs are copied.

**Test.** `Retention.TheEndingsOfExpiredResultsOutliveTheReplacementOfEveryRelay` read 1,365 endings without the fix.
