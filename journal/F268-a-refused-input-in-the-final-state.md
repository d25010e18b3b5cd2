# F268: an input that was refused stayed in a broken game's final state

**Found by** the audit's `refused-is-absent`, once in 54,539 refusals of seed 250007 with `--io xdp --step-us 200`. A step hung at tick 78. A late player's input for tick 74 was answered `match over`, and the final state, of tick 77, held it.

**Cause.** A deferred input is in the ledger, so any replay over its tick steps it. While steps ran on the relay's thread no such replay could come before its release. In a child, a replay may be pending or lost, and is then made with what has come since.
The ending withdrew the deferred inputs, and kept the states. A standby's replay, and so the recording, differed from what players were shown.

**Fix.** The ending steps again from the first withdrawn input's tick. That is at most a window of steps, once, and only if an input was deferred.

Accepting such inputs in place of withdrawing them would save those steps. It was dropped on paper: nothing records which of them a state holds.

**Why the simulator missed it.** I do not know. It has slow hosts, late players and games that break, but needs all three within a few ticks.

**Test.** `RefereeTest.AStepThatFailsInASlowHost...`, which failed at its eighth seed.
