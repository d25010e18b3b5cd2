# F88: a seat that nobody needed held a drain for five minutes

**Found by** the audit, in its two drains at once, on its first run after [K3](K3-drain-gave-up-on-a-seat.md) was fixed. One relay stood by for a match that no look-up placed there, until it was
killed 150 s later. The independent test of the fixes to homes and drains found it at the same time, by cutting a relay off while its matches ended.

**Cause.** A seat that misses its dismissal asks its old fellows, and is dismissed again. If the match has ended or moved on, nobody is left to ask. The limit of 17 s that K3's fix removed had
covered that.

**Fix.** In a drain, a seat that has heard nothing for 5 s asks the homes. It goes if the result is saved. It also goes if they have a later seating without its relay, but only after 17 s of silence: their word may
be 15 s old, and the seat could have been taken back since. 

**A wrong guess.** I took that to be the audit's case too, and the audit went on failing. Its seat belonged to a match that had lost its majority in an earlier double kill. `presumed_lost` alone must not let a seat
go, since the others may only be apart. So the seat also needs to see that their relays have restarted since it first knew them, and that too few are left for a majority. It waits the 17 s here too: going at once lost the ending
from the feed, in the story in which it is the only home that knows of the match. The audit then failed once more: lives were noted once a second, and a relay
can die and be back in less. They are now noted as the seats change.

**Tests.** `ALeftOverSeat.*` in `tests/stories/leftovers_test.cpp`. All four failed before the fix.
