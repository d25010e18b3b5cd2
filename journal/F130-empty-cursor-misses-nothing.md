# F130: a cursor from the empty feed is never told that it missed endings

**Found by** the independent test of the fixes to stored data, from reading that of F15.

**How it shows.** A reader takes its cursor before the first ending. Ten are dropped after a week, the keepers' disks are replaced, and it is told `"missed": false`.

**Cause.** A mark at position 0 fits every log that was never trimmed, so the page does not count as rewound, and only a rewound page of a partial log says `missed`.

**Still open,** with no fix tried and no test. It could be said for a partial log when the mark is at 0 and the page is not empty.
