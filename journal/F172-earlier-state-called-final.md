# F172: a spectator was given an earlier tick's state as the final one

**Found by** the independent check of a record (`B3.final`), and in the same hour by the audit's `spectator-sees-the-history`. Our own fix of F165 caused it.

**How it showed.** A game crashed at tick 121. Players got tick 120 as final, and spectators got 119.

**Cause.** A replica reads a record's entries, the outcome too, before it steps that record's ticks. So each of them looked like the last, and the first that was off the stride took the number which the last would borrow.

**Fix.** A tick that is off the stride is captured only between records.

**Test.** `SpectatorsFinalState.IsThatOfTheLastTickOfABrokenGame`.
