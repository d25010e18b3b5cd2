# F5: a drain exited 0 with the only copy of recordings

**Found by** the independent tests of an operator's tasks (`narrow-link-drain-loses-recordings`) and of results and recordings (`drain-outruns-slow-disk`,
`blip-ends-drain-hand-over`, `drain-leaves-with-only-copy`).

**How it showed.** After a documented drain and removal, up to 50 of 60 recordings answered `recording_incomplete`, with other homes up and empty.

**Cause.** Four ways of stopping counted as having finished: ten seconds without a read of our own disk, a refusal from a home that was only busy, a home that seemed down
for one beat, and never having had a doubt. Copies were sent at a fixed rate whatever arrived.

**Fix.** The old mender is now three parts. A `Sweep` goes through the disk once. `HandOver` starts when the last seat has gone, and sweeps every recording again and again
until one sweep finds nothing short, so it trusts no earlier answer. A home says in each answer whether it is draining, so two that drain together cannot count on each other.
"Busy" is an answer of its own, and is tried again. Copies go within a window that grows with deliveries and halves at a loss. If fewer than two homes stay, other relays
stand in. A drain ends in one of three ways: done; last to leave, when every other relay was last heard draining; or stuck, after a minute in which nobody took anything or
ten seconds without an answer from its own disk. Stuck is exit status 1, and `drain_waits_for` in the status names the debt meanwhile.

**Choices.** A relay that fell silent without draining may only be cut off, so it does not make us the last. Waiting for it without end would hang every stop of a mesh that has
a dead relay, hence the failure after a minute. I first meant a "busy" to count as progress, but a hung disk says that for ever.

**What it broke.** The mock mesh never answered for its recordings, so its drains were stuck. It now has an empty disk.

**Cost.** Every drain asks about every recording that it holds, 32 to a round trip, and twice if it copied any. The slow disk's script takes 43 s where it lost data in 12.
A stop while the other relays are dead, full or hung takes a minute and exits 1.

**Tests.** `HandOver.*` in `tests/recording/hand_over_test.cpp`, and `Program.ADrainThatCannotReadItsRecordingsExitsWithAFailure`.
`Recordings.HoldUpNoDrainThat...` required a drain to leave its only copy within 15 s when the others' disks hung. It now requires the wait, the named debt, and then the exit.
