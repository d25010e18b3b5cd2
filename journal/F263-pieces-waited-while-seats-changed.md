# F263: a recording's pieces waited while every seat was replaced

**Found by** `tidewater-lab sim --entries --seed 622`, just before cells. The three seats crashed in turn within 2 s, each after the last had been replaced. The match was saved, and its recording broke off at record 8.

**Cause.** A new seat begins at a snapshot, so it has no earlier record on its tape. The authority cut a piece at the change and sent it, but crashed 6 ms later. The standby had the same piece,
and waited its usual 2 s for the authority's copy to arrive, even after it had taken over. It crashed after 1.2 s.

**Fix.** When a seat is added to a group that has standbys, every old seat sends the piece at once, and asks after its earlier ones. A standby also looks at its tape when a record comes, and not only when it replays a batch.

| Option | |
|---|---|
| At every change of seats | Tried. Births are such changes, so every standby of every match sent a piece. |
| The standby asks first, as it does after its wait | Tried. The three trips left two of the test's six orders failing, where four had. |
| The new seat gets the pieces with its snapshot, or has no vote until they are stored | Dropped on paper. A recording would hold up the repair of its match. |

**Cost.** One more copy of one piece from each standby, whenever a seat is replaced.

**F327.** That fix acted when a seat learned that the change was committed. A standby's own acknowledgement can commit it, and the test then killed that standby before the next append told it so.
The test passed by its dice: with 13 of 48 others it failed, and such a recording was still `incomplete` after 400 s. A standby now also sends its piece when it first gets the change, in the turn in which it acknowledges that. None of the 48 fails.
It costs each standby one more small piece for each new seat.

**Left.** A piece is still lost if no disk takes it before all the seats that had it are dead.

**Test.** `RecordedMatches.AreWholeThoughEachSeatCrashes...`. The seed itself has had other faults since the simulator last changed.
