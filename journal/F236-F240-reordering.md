# F236 and F240: a trunk that reordered cut recordings short, and marked sound games as diverged

**How it showed.** One trunk held a tenth of its datagrams for up to 100 or 150 ms, and nothing failed. With 0.5.0, 25 of 400 recordings downloaded with 200 and lacked their end,
and 13 of 30 results said `"diverged": true`. The simulator held datagrams for only 20 ms on a healthy trunk, healed every fault before it ended a match, recorded no match, and never read that mark.

Both came from reading more into a message than it said, which was right only in the order of sending.

## F240

An answer said whether its seat was fit. A recruit with no snapshot yet is not, and neither is a seat whose state is wrong. The authority told them apart by whether the sender was a member *when the answer arrived*.

The answer now says which it is, in the same byte. An answer with no state, from a seat that is known to hold records, was overtaken and is dropped: it could also cost a needless snapshot.
Numbering the answers would have done too, for another byte in nearly half of a trunk's messages.

## F236

A tape ended when its log held the record that closes it, at whatever was committed there. That record could come early and wait, while the append that let it in told of an older commit. The homes keep the least length that they hear.

| Option | |
|---|---|
| Commit as far as any append has told | Enough for this path. It leaves the tape relying on how records travel, and votes carry records with no commit at all. |
| End the tape once the closing record is committed | It may never be: seats leave without that. |
| **The record carries the commit index, and the log commits through it** | Built. "Closed" now implies "the conclusion is committed here" inside `Log`, for two or three bytes a match. |

**Lengths that 0.5.0 had stored** were mended later. A record's entries can be walked without the game or earlier records, so the conclusion can be found in a piece alone (`end_in`). When a disk first verifies a recording after a start,
it searches from the last piece back. A length before the conclusion is raised. If the pieces up to the length have no conclusion, the disk says so, and a search believes that length from nobody: the recording is `incomplete`, and no short file gets 200.

Checking each download instead was dropped on paper, since by then the 200 has been sent. A wrong length still stands if no one disk has either the conclusion or every item before that length, and `tidewater replay` then refuses the file.
The cost is one or two pieces decompressed for each recording, once a run. `EarlierEnds.F236OneBefore*` failed without it.
