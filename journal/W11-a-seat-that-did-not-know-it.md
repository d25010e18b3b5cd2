# W11: a drain counted on a seat that did not know that it was one

**Problem.** The model lets a draining seat go only on the strength of seats that hold a record of this epoch which seats them. Without that its `recall` case loses the quorum.
The model's note said that `Leader::is_caught_up` was the same thing. It is not: it asks only that the seat's last record be about one term of support old.

**What could happen.** A seat that was dropped is turned away, and its dismissal is slow. It is seated again, and acknowledges records up to just before the one that says so.
The authority lets a leaver go. The old dismissal then arrives and is obeyed, and one seat of three is left, so the match is lost. No seed or trial has shown it:
the leaver must be let go within about 100 ms of the change.

| Option | Judgement |
|---|---|
| Put the condition into `is_caught_up` | Recruits are not seated, and heirs do not need it. It would delay handoffs after each change of seats, for nothing |
| Have seats refuse old dismissals | They cannot tell a dismissal's age, since their clocks may have stood still |
| **Ask it where a seat is let go** (`Leader::knows_its_seat`) | The model's own rule, at the model's own place. A drain waits at most one more round trip |

A seat that is *replaced* needs no such rule, since the new seats' majority must hold the change before it commits.

**Tests.** `Seats.OneThatWouldObeyADismissal...` makes a seat that is caught up and obeys the old dismissal. `Seats.NorDoesOne...` is the same for an earlier authority's dismissal. No story scripts the whole loss.
