# F110: a body in many small chunks took 14 to 30 s over TLS

**Found by** the independent test of clients and connectors, which tried 14 shapes of request against the fix of [F95](F95-slow-chunks-taken-for-stuck.md).

**How it showed.** Python's `iterencode` as a body makes a chunk, and a TLS record, of each piece. 16,709 of them took 14 s, and once the connection was closed at 30 s. 0.4.0 took 0.26 s.

**Cause.** The fix of [F28](F28-strangers-kept-backends-out.md). While any chunked body was open the loop slept at least 2 ms, on the reasoning that what a client sends wakes it anyway.
Bytes that are already in the socket wake nobody, and the library reads one record a turn.

**Fix.** The least sleep applies only once no chunked body has moved for 5 ms. Asking whether the last turn had moved one would not do: a client may send a chunk's size, bytes and line end as three records.

**Test.** `TlsTest.TakesABodyOfManySmallChunksInTime`.
