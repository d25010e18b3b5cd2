# F156: a spectator on a lossy line fell 10 s behind on a busy game's events

**Found by** an outside test of the clients.

**How it showed.** At 8 events of 64 bytes a tick, a round trip of 150 ms and 5% loss, events trailed the states by 8 to 10 s, and then went missing in gaps.

**Cause.** A large batch needed all its pieces in one try, and a lost one cost 800 ms and halved the next. Meanwhile every scene repeated the same 64 events, which alone could fill a narrow line.

**Fix.** `spectate::Backlog` keeps the large scene, and sends it again unchanged once a later scene is acknowledged without it, so that its pieces add up. After loss a full one goes twice unasked. It grows if it arrives at once, and shrinks if it
needs three tries. The scenes between carry no events, unless a large one was given up, since their size is what reveals a path for small datagrams. All that is at the relay, and serves released clients. The library also acknowledges a large batch at once.

**Cost.** Once over 2 KB of events are unacknowledged, further ones wait for that acknowledgement, and so trail their states by up to a round trip and 200 ms. A relay keeps one message for each such spectator, and sizes them to share 64 MiB a thread.
One batch of 60 KB in each round trip remains the ceiling: at 32 events of 64 bytes a tick, a round trip much over 300 ms is too long, and less with loss.

**What failed.** With the events in a newcomer's first scene, the client dropped it for want of a Programme and ignored its repeats, and the relay took the path for a narrow one. Growing after two tries kept batches too large for a small buffer.
Repeating the usual scene after the end got in the way of the large one.

**Tests.** The `BusyGames` stories. Four failed before, and the one for small datagrams guards what worked.
