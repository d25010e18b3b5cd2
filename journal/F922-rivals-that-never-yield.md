# F922: two candidates could both yield, or neither

**Found by** reading, in search of the [three seeds that stalled for good](joined-relays.md) in an election.

**Why a stall can last.** Only a candidate counts a failed turn. Two that yield to each other are both voters when the election fails, and two that do not both count one. Either way their order is as before, and so are their logs.
So whatever made both stand can do so again. That accounts for "for good". What first made both stand in those seeds is still unknown.

**Cause.** The rule that followed those seeds settled only logs that end in different epochs. Otherwise each rival went by its own seating and its own idea of the last authority, and those can differ within one epoch.

**Fix.** With different seatings the longer log wins. With the same one, each says whether it has led, and then rank and token decide. Both compare the same two keys, so exactly one yields.

**Cost.** A byte in each request for a vote.

**Tests.** `Loss.F922...`.

No run without the fix was made of these tests.
