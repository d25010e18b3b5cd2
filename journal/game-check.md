# Finding nondeterminism at a desk

**Problem.** On a mesh, a nondeterministic game shows only as a hash that differs on a standby: no tick, no bytes,
no cause. `tidewater game check` has to give all three.

**One change at a time.** Rewinding, moving and changing process in one go would find the same faults, but could
not say which kind it had found. Each tick is replayed in place, then at another address, and at the end in another
process, and the first that differs picks the hint. That is about 13 steps for each tick: Skyline Brawl takes 1.6 s,
and a game of 200 us and 256 KiB takes 29 s.

**Record, then replay.** Two processes in lockstep would need no recording, but would read the same `time()`.
Hashes alone could not name the bytes. So the first process records every tick as a delta, with the coder that frames
use, and the second starts a second later. A forked child would map the module at its sibling's address and hide
a stored pointer to an asset, so it first takes those addresses.

**What went wrong.** The first version played one orderly and one unruly match. It passed a test module that divides
by an input's size: that game ends after 100 ticks, too few to draw an empty input. Matches now follow one
another until the budget of ticks is spent.

**What it cannot see.** Differences between machines, such as two versions of libm; code that neither bots nor random
inputs reach; and a pointer into the C library, which forked processes share. The density that it prints is a model
with the relay's own cost as constants, and says "estimated".
