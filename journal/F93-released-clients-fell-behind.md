# F93: released clients still fell behind on many events

**Found by** the independent test of the clients, in a random load of busy games, after the fix for [F36](F36-events-a-round-trip.md).

**How it showed.** At 12 events of 64 bytes a tick, a client of 0.4 on a jittery line, or with ten turns a second, fell 10 s behind and then got gaps.

**Causes.** A large batch counted as lost unless it was acknowledged within a round trip and 60 ms, which leaves out the game's loop, so batches that had arrived were halved. And under jitter the last of a large frame's pieces comes after the
next small frame, and those clients ignore the events of a frame that was overtaken.

**Fix.** There is no time-out any more: a batch has failed when the client acknowledges its frame, or a later one, and still lacks it. Each failure also gives the next batch a head start of 20 ms more over the frame behind it, up to 80 ms,
which wears off while they arrive.

**Cost.** Such a client misses up to four frames in each round trip while it is far behind on events. Jitter of well over 80 ms would still defeat it.

**Tests.** Both `ReleasedClients` stories, which failed before.
