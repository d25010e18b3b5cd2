# K36: junk datagrams thinned every match's frames

**Found by** the measurements of [packet I/O](packet-io.md): 730,000 junk datagrams a second took a thread's matches from 60 frames a second to 20.

**Cause.** The governor saw a thread that was over 90% busy, and thinned frames to make room. The flood took that room too, so it thinned them as far as it could.

**Fix.** The governor counts the datagrams that served a match: a player's that opened, and another relay's. The rest of the time spent reading is junk, and thinning goes by the matches' use
of what is left to them. That is never less than half the thread, since the scheduler gives ticks as long as reading took. Admission and handoffs still see the whole load.

**Wrong guesses.**
- The first version counted `bad_datagrams`. That misses replays, datagrams over a limit and junk that begins like a spectator's, and a datagram that waits in an inbox is counted in a later turn.
- With nothing thinned, the story still had only 67 frames of 120. At 97% a turn took 10 ms, so every tick was late, and the scheduler puts a late tick off so as not to delay punctual ones.
  There were none. It no longer does so while junk is the only reason that the thread is busy.

**Changed checks.** Two stories of overload used junk as their load, and so asserted this bug. They now use datagrams that take as long to read, at the same times, and stand for other matches'. Their assertions are the same.

**What a flood still costs.** Matches that need over half of the thread are thinned, and past what the thread can read the kernel drops players' datagrams with the junk. Junk that names a live link is opened in that match's turn.

**The connections' memory.** K36 also named 165 MiB for 8,300 connections without a token. Measured again, they take 5 MiB if silent and 34 MiB if each sends a byte, since the library's pools became large enough to be mapped.
With TLS a begun handshake takes 33 KiB, which is GnuTLS's, and now lasts 30 s at most. That is bounded by the limit on connections, and the manual states it. A lower limit for strangers was set aside, since a backend is one until its first request.

**Test.** `Bystanders.JunkDatagramsThinNoMatchsFrames`.
