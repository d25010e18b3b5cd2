# A short recording's round trips

**Problem.** An 11 kB recording took six round trips between relays. Blocks are fetched side by side, so one should have done for the pieces.
But a founding cuts block 0 in four: the opening, up to each of the two seatings, and the rest. A block's pieces were asked for in turn, since only an answer says where the next begins.

| Option | Outcome |
|---|---|
| Do not cut at a seating | Dropped on paper. Those cuts are what gets records to disk while seats are failing. |
| A search tells where the pieces begin, and each gets a lane | Dropped on paper. Every search and sweep would carry the list, and tiny pieces would use up a read's 16 lanes. |
| An answer holds its whole block | Dropped on paper. A long message is lost whole, so large games would suffer on lossy trunks. |
| **Until an answer has 2 kB, it takes the block's next piece along** | Built. |

In the simulator, with homes 100 ms or more away, the pieces of a 10 s match took 420 ms and now come in one round trip (`Recordings.AShortOneIsReadInOneRoundTrip`). It was not timed on real relays.

Two more round trips stay: one for the result, and one to learn that the recording is whole before a `200` promises it. They could overlap, at the price of searching the mesh for matches that are not saved.
