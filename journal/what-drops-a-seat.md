# Every way in which a seat or its log goes

After [F706](F706-cut-off-joined-relay-counted-as-dead.md) and [F746](F746-stale-word-dropped-a-seat.md) I listed them all. `Scheduler::tend` is the only caller of `remove_seat`, and asks `Seat::finished`.

| The seat goes when | What proves that the match does not need it |
|---|---|
| It leads, and its duties are done | The homes have saved the result. |
| Its log is closed | The record that closes it is written only after that. |
| Its relay drains, and it has had `order::SeatCopy` | The result is on this disk and on another site's. |
| It is dismissed | A committed seating lacks it. It ignores a dismissal that is older than its own seating, or that crosses an invitation. |
| It has had no snapshot for 10 s, or 3 s in a drain | Only a recruit that has acknowledged records is seated, so it has no vote. |
| It is a recruit that was passed over | A later authority has committed a seating without it. |
| The homes have the result | It is saved. |
| The homes place the match without it | Their word is from after its silence began, and of a seating no older than its own. |
| The homes know no such match, after five minutes or in a drain | The result has expired, or the loss was fed a day ago. **This ends a partition of over a day,** if the seat reaches the homes and they hear no authority. |
| A roll call finds it spare | Every relay has answered, and none could be elected with its vote. |
| The same in a drain, after joined relays were forgotten | The listed relays and its fellows have. **This is short of proof:** F706 says what is left. |
| Its state is broken | Nothing about the match. That is F707. |

| Otherwise | Why that is safe |
|---|---|
| A silent member is replaced | A quorum of both seatings commits it, so no record is lost. The new seating is as strong, but for [a fill-in](F710-fill-in-gives-a-site-the-majority.md). |
| A member is removed with no replacement | It drains, its watcher has announced its death, or [three seats outlive as much](F709-five-seats-lost-to-one-crash.md). Silence is not enough. |
| The log is cut (`trim_log`) | Those records are committed, and in the seat's own state. |
| The log is replaced (`restart_after`, `merge`) | By an authority's, or a voter's longer one. Either has all that is committed. |
| A listed relay leaves the mesh file | The operator has given it up. |
| A joined relay is shut out by a rotation, or dismissed by a mesh file | Not a seat's decision. See F747 for the second. |

A seat that was dropped unheard may be [seated again](three-seats-on-three-relays.md#a-drain-during-a-partition) without its knowledge, and may by then have gone on the homes' word. That happens only with two relays in reach.
