# F130: a cursor from the empty feed is never told that it missed endings

**Found by** the independent test of the fixes to stored data, from reading that of F15.

**How it shows.** A reader takes its cursor before the first ending. Ten are dropped after a week, the keepers' disks are replaced, and it is told `"missed": false`.

**Cause.** A mark at position 0 fits every log that was never trimmed, so the page does not count as rewound, and only a rewound page of a partial log says `missed`.

**Fix.** Such a mark has no use for its chain. So when a reader finds a partial log empty, the chain carries the date. A mark at 0 in a partial log is told `missed`
unless that date is under seven days old, in which time no ending can have been dropped.

**What I dropped, on paper.** Saying `missed` for a mark at 0 once the page is not empty. A reader would not hear of its loss until the next ending, and one that had polled all along would hear of a loss that it never had.

**Cost.** A reader of an empty, partial feed is also told `missed` while its relay has no agreed calendar.

**Test.** `Expiry.SoDoesAReaderOfAnEmptyFeedAndOnlyIfItWasAway`, which failed before.
