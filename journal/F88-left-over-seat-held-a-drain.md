# F88: a seat that nobody needed held a drain for five minutes

**Found by** the audit, in its two drains at once, on its first run after [K3](K3-drain-gave-up-on-a-seat.md) was fixed. One relay stood by for a match that no look-up placed there, until it was
killed 150 s later. The independent test of the fixes to homes and drains found it at the same time, by cutting a relay off while its matches ended.

**Cause.** A seat that misses its dismissal asks its old fellows, and is dismissed again. If the match has ended or moved on, nobody is left to ask. The limit of 17 s that K3's fix removed had
covered that.

**Fix.** A seat in a drain, which has heard from no authority, goes if one of these holds.

| Evidence | After a silence of | Why so long |
|---|---|---|
| The homes have the result | 5 s | |
| They place the match without this relay, or know of no such match, as after its expiry | 17 s | Their word may be 15 s old, and the seat could have been taken back since |
| So many of its fellows' relays have restarted that no majority is left | 17 s | This relay may be the only home that knows of the match, and must feed its loss. Going at once failed that story |

`presumed_lost` alone does not let it go, since the others may only be apart.

**Wrong guesses.** The audit failed four more times, and I guessed at each cause where I should have printed the seats at once.

1. I took its seat for that of a saved match. It belonged to one that was lost in an earlier double kill.
2. Relays' lives were noted once a second, and a relay can die and be back in less. They are now noted as the seats change.
3. I blamed the homes, whose proof of a loss was also required and is often not to be had while a relay is away. It is no longer required, but that was not the cause.
4. Printing showed recruits whose founder had died in mid-birth. Their seating had revision 0, which I had taken to mean that the lives were noted already.

**Risk that was left.** A review found two ways, by reading, in which the third rule could free a seat that is needed. One holds a joint seating, misses its end, and counts the former half as dead.
Another first sees a fellow before its relay's new beacon, and so takes it for dead from then on. Each also needs a restart, a drain and 17 s apart.

**Tests.** `ALeftOverSeat.*` in `tests/stories/leftovers_test.cpp`. Each of the five failed before its part of the fix. None covers an expired result.

## The roll call

The risk was real, and needed no joint seating. A story showed it: a standby is cut off, one fellow is replaced, both fellows that it knows restart, and it leaves while the newcomer waits for its vote.
So the deaths of the seats that a seat knows prove nothing, however well they are established.

The third rule is gone, with the lives that it noted, and so is the rule of five minutes in reach. A seat now asks the shards themselves (`shard/seat/roll_call.h`), and is spare only if every relay that can hold a
seat has answered within 4 s, and no seat among them could be elected in a seating that has it. Logs are compared as in an election, or two left-over seats of one old seating would keep each other for ever.

**Weighed, and dropped.** Asking only the homes: they hear of a seating after it takes effect. Going after five minutes though some relay has not answered: that one relay may hold the other half of a majority.

**Cost.** While any relay of the mesh is away, a seat of a lost match cannot be shown to be spare, and holds up a drain until that relay is back or out of the file. The call begins 5 s into the silence,
drain or none, so mostly the answer is known long before. It takes one message to each relay.

**Test.** `ANeededSeat.HoldsUpADrainThoughAllTheSeatsThatItKnowsHaveRestarted`.
