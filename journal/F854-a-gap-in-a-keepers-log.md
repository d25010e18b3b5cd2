# F854: a keeper that was away had a gap in its log, and its reader was not told

**Found by** a tester's `absent-keeper-hides-missed`. A reader and its keeper were down for eight days. The reader then got none of 30 endings, and neither `missed` nor `rewound`.

**Cause.** The keeper noted only that its log was partial, which counts for a cursor with no place. This one had a place, before the gap.

**Fix.** A keeper appends an empty row when a source has dropped endings past its mark. A page that passes the row says `missed`. A row, unlike a stored position, moves the cursor, so each reader is told once.
Gaps are not pulled: each keeper reads every log itself, and finds its own.

A source whose disk was replaced or restored also seems to have skipped. So the table of marks now has the date of each last pull, and there is no gap if that is under half of the 7 days for which endings stay.

**A log with no mark.** One from which the keeper had never pulled a row left no gap. The date of the keeper's first pull from *any* log now stands in for its mark. That is one more row in `pulled`, made when it is needed, so the format is the same.
A mark for each empty log would have missed relays that were added meanwhile. `Retention.F854SoDoesOne...` was expected to fail before this.

**Cost.** A relay that returns after a week with endings that no keeper had pulled costs every reader one `missed`, though other homes may have fed them.

**Tests.** `Retention.AReaderLearnsThatItMissedEndingsThoughItsKeeperWasAwayAsLong` was expected to fail until now. `Retention.AReaderWhoKeepsUp...` guards against false alarms.
