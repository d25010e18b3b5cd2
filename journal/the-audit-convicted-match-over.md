# The audit convicted sound `match_over` verdicts

**Found by** seed 880001 in the last check of 0.6.0, and once by `Audit.RealRelays*` on a busy machine. That input was for tick 459 of a match that ended at 472. Its record was not kept, so the cause there is inferred.

**Cause.** A late input gets `match_over` if its window has ended and no tick is left to move it to. The relay judges that by its clock. The audit went by the head of the frame that told the verdict, which lags when the authority is starved.

**The rule now,** within a second of a starvation or a stall of the machine, takes the tick that was due as that frame arrived: the highest of the epoch's heads of the last second, each with the time since it arrived. At other times it is as it was.
A first version did so at all times, and a review found that it would excuse a verdict that a slow line had delayed. The forgery for this rule is still caught.
