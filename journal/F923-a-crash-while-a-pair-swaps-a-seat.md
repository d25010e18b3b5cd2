# F923: one crash lost a pair that was swapping its standby

**Found by** a tester of [F824](F824-a-crash-while-three-seats-become-two.md)'s fix, with `crash-amid-pair-swap-loses-match`. 0.6.0 has it too.

**Cause.** In a mesh of two sites, a draining standby gives way to a relay of its own site. The joint seating needs all three, and none of a pair's ways out applied.

**Fix.** The old standby stays the heir until the new pair is logged. If either standby fails, the authority logs a pair with the other, once that holds the joint seating. Nobody can have been elected without the authority.

**Test.** `APairOfSeats.F923...`. The model's pairs now swap so too.

No run without the fix was made of these tests.
