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

## Unplaced pieces now go with the snapshot

Each fix above, and [F350](F350-a-seat-that-skipped-records.md)'s, hurried a piece towards a disk, and so only shortened a race. The cause was that a seat could count as whole without having the records that no disk had.

**Fix.** A snapshot carries the recording's pieces that it skips and that are not yet placed. The new seat's relay holds them as any standby's, and hands them on in turn. So every seat's relay has all that is on no disk,
and whichever saves the match has the whole tail. The urgent cuts of F263 and F327, and F350's, are deleted.

A tape must know which pieces are placed, and the outbox is on another thread. The outbox owns a piece's bytes and the tape has a weak pointer, which takes no message and no second copy.
An epoch and an index name a snapshot, so a second one of the same index must have the same bytes, or parts of the two would mix. The tape therefore keeps the last that it gave.

**Cost.** A recorded match's snapshot is larger by its unplaced pieces, uncompressed: usually one or two of at most 16 KiB, and the tape keeps that copy. Standbys no longer send theirs to two homes at each change of seats. Snapshots of other matches are the same, byte for byte.
The outbox keeps a piece's items beside its frame, so its 64 MiB can take up to twice that.

**Left.** A snapshot takes at most 1 MiB of pieces, since play may be waiting for it. Going past that takes minutes in which no disk takes a piece, and then the death of every seat that had the rest.

**Changed check.** The simulator's `loses_cuts` dropped a cut, which a tape would now take for placed. It now keeps the cut unread until its process dies, as a real queue would. The cut still reaches no outbox.

**Tests.** `RecordedMatches.AreWholeThoughEachSeatCrashesBeforeAnyDiskHasTakenItsPieces` and `RecordedMatches.F350*` failed without the fix. The earlier tests pass without the rules that they were written for.

## The rest follow the snapshot

Pieces past the first MiB now go in further *sheaves* of a MiB, one at a time, through the snapshot's own sender and receiver and as bulk traffic. The new seat votes and may lead meanwhile. The match is reported whole only when it has them all.
The seat says in its acknowledgements that it lacks some, so an authority that takes over sends them again from its own tape.

| Option | |
|---|---|
| A larger snapshot | Dropped on paper. It ends at 8 MiB, and the seat would have no vote until the last piece had come. |
| The old seats' outboxes offer the pieces to the new seat's relay | Dropped on paper. It fails with the control thread, which is one of the ways in which no disk gets a piece. |
| `Membership` waits for the sheaves | Not done. A group that is not whole there recruits, which would add work. Only the report waits. |

**Cost.** One byte in each snapshot, each of its parts and each of their answers. A tick tests one more pointer and one more number for each standby.

**Left.** Play must not wait for a recording, so a seat can still be elected before it has them all. It then cannot fetch the rest from its standbys, and they are lost if those die too before any disk takes them.
That takes over a MiB that no disk will take, the authority's death during the hand-over, and then every older seat's.

**Tests.** `AreSoThoughThosePiecesAreMore...` was expected to fail, and holds. `AndThoughTheAuthorityDies...` and `Taping.GivesWhatOneSheaf...` are new.
The first of those two passed at first without the successor's sending again, since the next new seat was given everything. That seat now stores nothing, and the test fails without the rule.

## The seat fetches them, whoever leads

What was left came from the direction: an authority pushed, so a seat that was elected too soon had nobody to push to it. Worse, it then told each newer seat that there was no more.

| Option | |
|---|---|
| Keep the push, and add a second transfer from a standby to its authority | Dropped on paper. Two mechanisms, and a draining standby would still be replaced halfway through |
| A seat that lacks pieces hands the match to one that has them | Dropped on paper. Players would pay for a recording, and the seats that it had seeded would still lack them |
| **The seat that lacks pieces fetches them from any member** | Kept. `recording::Sheaves` knows nothing of roles or epochs. `Leader`, `Follower` and `Seeder` lose all their code for sheaves |

It asks the snapshot's sender first, and turns to the next member when that one is silent or gives nothing for 3 s. Each tape cuts its own pieces, so a new source starts from the first.
It is done when a seat that lacks nothing has given all, or when every other member has. A silent member is awaited until it loses its seat. A draining seat does not ask to be replaced while it is giving.

**Cost.** One test of a null pointer for each message to a seat of a match that is not recorded.

**Left.** Pieces are lost if every seat that has them dies before a disk or another seat has taken them. That is K7's limit.

**Tests.** `RecordedMatches.F263*` was expected to fail, and holds. `Fetching.*` are new. I first wrote the case of no giver as a story, but the simulator's links passed 7 MB before the next seat could be killed, and on narrowed ones the order of events hung on the seed.

## F1571: a member's "that is all" was believed for good

A seat that had taken all of another's few pieces never asked that one again. If the other then got the rest from the only seat that had them, and that seat died, the first gave up with 1,055 of 3,000 records.
The match counted as whole while one seat had the recording, and newer seats were told that there was no more.

Such an answer now holds only while the members stay the same. A change of seats costs a seat that still lacks pieces one more round. Asking in rounds for ever would also have done, but would keep a draining giver from leaving.
`Fetching.AsksAgainOfASeatThatGainedMoreFromOneThatHasGone` failed before.
