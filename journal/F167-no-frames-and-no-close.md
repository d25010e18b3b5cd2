# F167: a player on a very narrow path got no frame, and no close

**Found by** a lead of an outside test of the clients, and shown in the simulator.

**How it showed.** With a view of 15,000 bytes or more, on a path of 290 to 320 bytes, a player joined, got no frame for 30 s, and was not closed.

**Cause.** A message has at most 64 pieces, so these were larger than the least size of datagram. The short last one looked like proof that this size got through. If that was lost too, nothing showed that frames were being sent.

**Fix.** The last of 64 pieces proves no size. At the least size, 64 datagrams lost in a row count as a scrap of a frame. The client then closes as `DATAGRAMS_TOO_LARGE`.

**Cost.** None. Such a path still cannot carry such a view, and released clients still wait.

**Test.** `NarrowPaths.APlayerWhoseViewFitsNoPiecesIsToldSo`, all nine cases of which failed before.
