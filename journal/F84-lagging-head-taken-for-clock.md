# F84: standbys took a head that was waiting for memory for the clock

**Found by** the independent test of the fix for [F17](F17-stall-exhausts-memory.md), whose fault it was. With 256 KiB of state, a takeover after a
cut of 0.6 s refused about 15 punctual inputs of each player as `TOO_FAR_AHEAD`.

**Cause.** A standby learns the clock from the heads of records, and starts again at a slip. Since F17 the head can be 22 ticks behind the
clock just then. That had been thought harmless, because a late clock only lengthens windows. But it also brings nearer the limit on stamping ahead.

**Fix.** A record whose head lags says by how much, and both `Seat::follow_clock` and `Seat::inherit_clock` add that. It covers a head that
waits for time or for kept inputs too.

**Considered and dropped.** Working the lag out from the committed head, which would have left records as they were. A repeated append can
carry a later commit than its record was written under, and the clock would then run ahead.

**Cost.** Two bytes in a record that lags or slips.

**Test.** `Slips.ASuccessorDoesNotTakeAHeadThatWaitedForMemoryForTheClock`, which shows up to 17 refusals without the fix.
