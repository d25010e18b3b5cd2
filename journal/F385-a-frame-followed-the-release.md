# F385: a frame that waited on a trunk followed the release

**Found by** seed 97100349 with `--entries`, one of 2,000. A frame of epoch 1 left 2 ms after the successor's first verdicts, and lacked an input that those acknowledged.

**Wrong guess.** The relay had just been paused, so it looked like the promises' exception for a thread that is stopped as it sends. But the trace had it running for 4 ms before it stepped down, and the frame left 2.5 ms after that.

**Cause.** A release ends the lease early, and a frame's deadline knows only the lease's first end. So an authority flushes its socket as it leaves office. That missed frames for entry relays, which wait in their trunks,
and a trunk to a peer that is short of datagrams can wait longer than the one that carries the release.

| Option | |
|---|---|
| Drop the waiting frames | Other matches' frames share the datagram |
| Hold the release until every trunk has rested | It slows each handoff |
| **Send the waiting frames first** | Built. It costs at most one datagram for each such peer |

**Test.** That seed, which fails without the change. Other changes can move its dice, so a story of its own would guard this better.
