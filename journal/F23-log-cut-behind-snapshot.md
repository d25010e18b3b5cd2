# F23: the log was cut behind a snapshot that was still on its way

**Found by** the independent tests of failover and of games. With 4 MiB of state on a 6 Mbit/s trunk, a dead seat was never
replaced. After a standby's pause of 3 s the API said `whole`, and the authority's death then stopped play for over 2 s.

**Cause.** The authority kept 96 records behind its replica, whatever anybody was waiting for. A snapshot that took longer than
those to travel arrived with nothing to follow it, and another began. Meanwhile its receiver answered every message, and so counted.

**Fix.** `Leader::unwanted` says how far the log may be cut.

- Behind a snapshot, up to 8 MiB are kept until 20 s after its last new part was acknowledged. One that has lost its records all
  the same is dropped at once, and not sent to the end.
- For a standby that only lags, up to 1,024 records are kept while they are smaller than the state, so a short pause needs no snapshot.
- A standby counts toward `whole` only while it `keeps_up`. One that answers but makes no headway for 20 s is replaced.

Keeping the log was not enough for slow trunks, for two reasons that came out of reading the code. A recruit had 20 s from its
invitation, however well its snapshot was going, so that time now runs from the last new part. And a standby with 1,024 records to replay
asks to be replaced, which at 128 Hz is the lot of any recruit whose snapshot took 8 s. It does not ask in the 20 s after a snapshot.

**Considered and dropped.** `is_caught_up` would have been the obvious test for `whole`, but it allows a record only one round trip and
the margin, which one loss on a long trunk uses up. `keeps_up` allows 400 ms more. Whether the standby's state is fit was left out too: a
diverging game would never be whole, and its failover is outside the promise anyway.

**Cost.** Up to 8 MiB of log for a match while it seeds a seat, and twice that until the next cut. Ordinary records come to
about 100 KB in 20 s.

**Tests.** `LargeState.*` in `tests/stories/large_state_test.cpp`, with 2 MiB of noise on trunks of 6 and 1 Mbit/s. Both failed before the fix.
