# F17: a match that could not commit kept 320 whole states

**Found by** the independent reading for crashes, and shown on real relays. With states of 256 KiB, one cut of 4 s took all three
relays past the memory of the documented pod, and all 120 matches were lost.

**Cause.** An authority went on stepping for as long as it held office, up to 320 ticks past the confirmed one, and kept every state
for frames that it could not publish. A successor had no bound at all until its first commit: its limit was counted from the closed tick,
which moved on with the head.

**Fix.** The head waits when the states from the oldest on would pass 4 MiB, or three windows of them if that is more. At 60 Hz a
state of 256 KiB is held 31 times, where a silent player needs 11 anyway. The clock is a separate matter
([F18](F18-pause-played-out.md)): it runs on for 52 ticks, inputs for those ticks are accepted ahead of the head, and the head makes them up
in two or three commits. At first standbys took a waiting head for the clock: see [F84](F84-lagging-head-taken-for-clock.md).

**Considered and dropped.** Stopping the clock at 52 ticks and doing no more would still hold 62 states, and an election can bring all 120
matches to one relay: 1.9 GiB. Keeping only some states and replaying the rest would need the ledger to keep ticks that it has sealed.

**Cost.** A match with a large state and a silent player runs at full speed only while a commit takes under two windows, 300 ms or a little more. The bound
assumes the worst of a game that marks its writes, since it may mark everything.

**Tests.** `Stall.HoldsFewLargeStatesAndThenMakesUpItsTicks` and `Stall.ASuccessorThatCannotCommitHoldsFewLargeStatesToo`, in
`tests/match/stall_test.cpp`. Both failed before the fix, the second with 278 states.
