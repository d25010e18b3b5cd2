# K14: a deposed authority still sent frames

**Found by** the project's own documents, and shown on real relays by the test of known bugs (`k14-deposed-authority-publishes`, `k14-trunk-time-not-counted`).

**How it showed.** A player got frames of an authority nearly 2 s after its successor had begun, and some lacked inputs that another player had been acknowledged.

| Cause | Fix | Test |
|---|---|---|
| The lease was judged by the authority's clock alone, which had stood still | A pulse that says that support has run out ends the lease | `AStillClock.IsFoundOutByTheStandbysPulses` |
| The same, with the standbys out of reach | Clients have always said how long they have held their newest frame. If that is longer than the frame has existed by our clock, that player gets no frame until a later record commits | `Deposed.AnAuthorityWhoseClockStoodStillSendsNoMoreFrames` |
| A relay that passed a frame on counted its lease from its arrival | The frame has the authority's clock, and delay beyond the trunk's usual one and 100 ms comes off the lease | `Deposed.AnEntryRelayDropsFramesThatOutlivedTheirLeaseOnATrunk` |

**What is left, and why.** A relay to which nothing at all comes cannot tell that its clock stood still (`AStillClock.IsFoundOutThoughNothingReachesItsRelay`, expected to fail). Nor can a
thread keep from being stopped between its look at the clock and its send. Either way the frames are ones that the gate allowed before the pause, and to a player they are like frames on a slow line.

**Weighed, and not built.**

- Publishing only after a standby has answered for that tick adds a round trip to every frame, and a pause can still fall after the answer.
- Counting a trunk's whole delay: about 40 ms of a lease is left when a frame leaves, so nobody behind a longer trunk would get one.
- The wall clock as a second witness would pass the script, whose shim leaves it running. A hypervisor that stops one clock mostly stops both.
- A client could hide late frames by its own clock. It cannot tell them from those of a match that stood still, and released clients would not do it.

**Cost.** Four bytes on each bundle of forwarded frames. If a trunk suddenly takes over 100 ms longer, players behind it get no frames for as long again. After a relay's clock jumps, that can be 2 s.

## The strictest lease, tried

The first of those was then built as an experiment: no head is published until its own record has committed. The authority was suspended for 2 s at nine phases of a tick, and cut off 10 ms later.

| | Stale frames | Every frame's delay |
|---|---|---|
| As it is | 3 or 4 | |
| Only committed heads | 1, at six of the nine phases | 10.4 ms more, within one region |

So it makes every player of every match wait for a standby, and still fails: an answer that was on its way is read after the pause. It was taken out.

**No fix is possible.** Take a run in which a relay rightly sends a frame. Stop its machine and its clock just before the send, until a successor has acknowledged an input, and let nothing reach it. It then goes on from the same
memory, with the same clock and the same datagrams, so it sends the same frame. Only a relay that never sends is safe. To the player, that run cannot be told from one in which the frame left in time and the network held it.
A client that has heard the successor ignores such frames.
