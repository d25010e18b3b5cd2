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

## Waiting, tried

The first cure was then built as an experiment, by never letting an unreplaced seat go. Three sites had a match of 40 s born every 2 s, and one relay was drained and was down for 5 s.

| | The drain took | Seconds of matches with only two seats |
|---|---|---|
| As it is | 2 s | 120 |
| Waiting | 41 s | 500 |

It passes the test, whose one match is older than the drain, and exposes four times as much play. The drain also lasts as long as the longest match, which may be a day, where an operator expects seconds and the documented pod is killed after 120.
If the draining relay took new seats it would never leave, and if the mesh refused new matches meanwhile, every rolling restart would be an outage. It was taken out.

**No cure in memory is possible.** While one of three sites is down, a match that plays has two holders, A and B. If A falls silent, B may go on only with the vote of the restarted C, since A may just be cut off. By the same rule A may go on with C's vote.
Let C vote with B and restart again: with nothing on disk it is as it was, and votes with A, and the match has two histories. A rule that favours one of the two outlives only the other's death.

So the vote has to be on disk. A seat would be written there as the drain ends, and deleted before it is used. But a folder is most often copied just then, between a stop and a start, and restoring that copy gives the same second vote.
That would trade a lost match, which promise 5 allows when two of three seats are gone, for a broken promise 3. It was not built. A fourth site, or a second relay at each, closes the gap.

## A way that was not tried

Since the fixes of [F201](F201-pair-of-seats-lost.md), a pair outlives more than three seats of which one has gone: its authority's crash, and its standby's death if the drained relay is back within 3 s.
So a drain could shrink the group to a pair, and not leave a dead seat in it. That would narrow this bug and not end it, since the authority's silent death, which the test has, would still lose the match. It changes every drain in a mesh of three sites, and was not built.

**Since then:** [three seats on three relays](three-seats-on-three-relays.md).
