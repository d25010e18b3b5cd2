# F95: a slow chunked request was taken for a stuck one

**Found by** the independent test of the fixes to modules and the API, by comparing about 50 shapes of request with 0.4.0. [F28](F28-strangers-kept-backends-out.md)'s fix caused it. A lawful POST was closed with no answer if
a TLS record took over a second to arrive.

**Cause.** A connection counts as stuck if every sweep for a second finds unread bytes. The sweep ran before the library's turn, on the wake-up that those very bytes had caused.

**Fix.** It runs after the turn.

**Test.** `ServerTest.TakesAChunkWhoseSizeComesSlowly`, which failed before the fix.
