# F11: a row's id and a recording's length passed every check

**Found by** the independent test of results and recordings (`damaged-id-never-repaired`, `short-recording-passes-for-whole`).

**How it showed.** With one bit flipped in a row's id, a home counted a result that it could not give, and repair never replaced it. With one flipped in a
recording's length, a third of the match was downloaded as the whole.

**Cause.** The scrub selected the id by a range of ids, so SQLite took it from the index and never read the row's. No checksum covered the length.

**Fix.** The scrub joins the index to the row by rowid, and takes a difference for corruption, after which the salvage keeps every other row. The length's column holds a check
in its upper half. A length that fails it is forgotten and reported as a loss, so that another home sends it again. Bare lengths of earlier releases get their
check when the file is opened. The file's version stays 1, since 0.4.0 reads only the lower half.

**A trap.** SQLite stores 0 and 1 as two type codes that are one bit apart, so "not known" can rot into a bare length of 1. No recording has one item, so that is refused.

**Cost.** A length that was damaged before the upgrade is still believed.

**Tests.** `Results.ARowWithADamagedIdIsNoLongerClaimed`, `Recordings.NoFlippedBitOfALengthIsBelieved` and `AnEarlierReleasesLengthsAreKeptAndThenGuarded`.
