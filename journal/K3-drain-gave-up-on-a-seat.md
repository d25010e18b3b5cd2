# K3: a drain gave up on a seat after 17 s

**Found by** the project's own documents, and shown on real relays by the test of known bugs (`k3-drain-takes-majority`).

**How it showed.** Two relays were restarted during a partition of 22 s. Both drains exited 0, and the match was lost with nobody dead.

**Cause.** `holds_up_drain` had a limit of its own, left from when the unit had a time-out.

**Fix.** A seat holds up a drain for exactly as long as it stays (see K4), and the status says how many do. The simulator's check of drains no longer excuses a relay that gave up.

**Not changed.** Where no other site can take a seat, the authority still lets it go if a majority stays, and one more death then loses the match. That is two seats of three
gone at once, which the promise allows. The only cure is to hold every restart in a mesh of three sites until its longest match ends.

**Cost.** If the other seats really died, a drain waits until their relays have been back for five minutes, or are out of the mesh file. SIGINT cuts it short.

**Test.** `Drain.WaitsForAGroupThatIsApartForMinutes`. It and `Drain.EndsOnceTheOtherSeatsAreKnownToBeGone` replace `Drain.GivesUpOnAGroupThatStaysApart`, which asserted the bug.

## The seat that nobody can replace

It is still open, with a test that is expected to fail: `ANeededSeat.ThatNoSiteCanReplaceOutlastsItsRelaysRestart`. Three cures were weighed, and none was built.

- **Wait for the match to end.** A draining relay takes no new seats, so every match that is born meanwhile would have two, for as long as the longest match lasts. That exposes more matches for longer than a restart of a few seconds does.
- **Shrink the group to the authority.** It would outlive the other standby's death, but not its own, and would acknowledge inputs that only one relay holds.
- **Carry the seat across the restart on disk.** This is the real cure. But that seats keep nothing on disk is why none votes twice, and a restored backup would bring one back.
