**Fix.** A piece of a frame or of the final scene, and a frame that cannot be decoded, now count as an echo does. The client knows such a piece by the first of its message.
The finder's script then gave all 15 of its thin lines the final state.

**What failed.**

- Counting every piece of a large message. A large outcome comes in pieces too, from any relay and for as long as the client asks. In a sweep of 216 stories, 63 clients then closed as `UNREACHABLE` after two minutes, and only 4 more got the final state.
- For what is left, repeating the final frame at 80 kB a second and on one path, as [K28](K28-large-for-the-path.md) does for others. Of the 216, 93 got it either way.

**Left** until [pieces were paced](F228-two-datagram-view-never-arrives.md): a repeat started at one of 13 places, so where only one or two datagrams of each got through, 16 or more pieces never added up.

**Cost.** More of those players now wait for as long as the authority tries, which is 30 s.

**Tests.** `ThinEnd.AClientWaitsWhileThePiecesOfTheFinalStateArrive`, which failed before.
