# F1061: a match of one seat held up a drain, though its site had other relays

**Found by** a review, and shown in the simulator. The drain waited for the match to end.

**Cause.** A drain hands a match to a standby, and one that is limited to one site has none, nor did it recruit any. Matches on two sites did move.

**Fix.** Its authority invites a relay of its own site as the match's destination. From there it is the usual move within a site.

**Cost.** While it moves, the match needs both relays.

**Test.** `SiteMates.RelieveADrainingSeat...` failed without the fix.

## The heir's death lost the match

**Found by** a tester of that fix, with `oneseat kill 0.03`: 2 of 30 matches were lost, though the draining relay lived.

**Cause.** The joint seating of one seat and another needs both, but was not counted as a pair. So none of a pair's ways out applied.

**Fix.** It is a pair. Whichever leads goes on alone once it has no lease, and leaves a bequest. The leaver stands alone after a handoff that came to nothing, if it has followed nobody since.
It waits for no third relay, since one seat is all that the match should have. A recruit of a lone seat must hold its present seating, so that it cannot use a bequest on the strength of an earlier move.

**Cost.** If the heir dies between the handoff and taking office, play stops for 1 to 2 s.

**What no fix can cover.** Once the leaver has acknowledged the heir's first record, the heir may be playing on alone. Its silent death is then that of any lone seat's authority, as is the leaver's before the handoff.

**Tests.** Both `AMatchOfOneSeat.F1061...` failed without the fix, in a first form that tried more moments. `HasOneHistoryIfItsMoveIsCutInTwo` only guards it. The model's case `lone-seat-moves` holds.
