# F52: a match with 4 MiB that does not compress could not be created

**Found by** the independent test of games (`large-state-never-born`).

**How it showed.** An idle mesh answered 503 to six creations of six at 20 Hz, and to three of seven at 60 Hz.

**Cause.** A snapshot's parts were sent only when a record was appended, from an account that saves 5 ms of its rate. So its speed was 60 KB a tick for both standbys, and at 20 Hz it outlasted the 4 s that a birth has.

**Fix.** Each acknowledgement of a part sends more too, so the account's rate is the limit and the tick rate is none. The script's four creations take 1.7 to 2.1 s.

**Test.** `LargeBirths.AnIdleMeshTakesTheLargestStateAtTheLowestTickRate`.
