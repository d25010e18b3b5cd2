# F207: a pair's draining authority hands off to a standby that has just died

**Found by** the independent test of the fix of [F201](F201-pair-of-seats-lost.md). A drain that began 20 to 150 ms after the kill lost 22 of 24 matches, though a third site was up. At 300 ms or later it lost none of 20.

**Cause.** A pair's authority does not hand off without a lease, but the lease outlasts the death. The handoff ends its term, and only the dead seat could vote.

**Fix.** Whatever its reason to go, a pair's authority notes the end of its log as it decides, and goes only when the heir has acknowledged a later record. A dead standby never does, so the authority stays and takes a third seat.
The wait is in `HandoffPolicy::review`, around all the reasons. The move to a better site had the same mistake. Trouble and a wrong state asked even less of the heir, and the drain of a diverging game came before the old guard.

**Cost.** A pair's handoff begins a round trip and a tick or two later. Play goes on meanwhile, unless the game diverges.

**Left.** An heir that dies after that acknowledgement, and before it has taken office, still loses the match. That is [F201](F201-pair-of-seats-lost.md)'s death of a pair's authority. To take a third seat first would not help where a pair
lasts, since no third site is in reach there.

**Test.** `APairOfSeats.IsNotHandedInADrainToAStandbyThatHasJustDied`, which failed before. The other reasons have no story of their own. One that cut the authority off from its only player never made it hand off, and was dropped.

**Since then:** [three seats on three relays](three-seats-on-three-relays.md).
