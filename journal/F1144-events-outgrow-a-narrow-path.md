# F1144: on a narrow path, a busy game's frames can be halved (open)

**Found by** a search for a story of [F1142](F1142-narrow-path-starved-a-joiner.md). With three events of 64 bytes a tick, 50 ms away on a path that drops datagrams over 900 bytes, a player gets 605 of 1,200 frames.
With two of 40 bytes and a limit of 560, it gets 427. No event is lost.

**Cause (read, not traced).** Frames repeat up to 32 events, and a round trip's worth outgrows the path. The stream takes over only beyond 32, and gives the events back to the frames once it has caught up.
The frames that then arrive reset `SizeLimit`'s count of gaps, so the client does not ask for smaller datagrams.

**Attempt.** F1142's fix changes neither figure. Nothing else was tried, for lack of time. The frames' batches could keep to the size that the stream has found.

**Test.** `EventStreams.F1144*` is expected to fail.
