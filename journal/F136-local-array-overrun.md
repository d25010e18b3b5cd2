# F136: an overrun of a local array ended a majority of relays

**Found by** an outside test of games' faults. A step wrote 256 words into an array of 16. Its relay died, then the successor's, and the sound matches on them were lost.

**Cause.** A game ran on its shard's own stack, just below the guard. The overrun wrecked the frames to which the guard jumps back.

**Fix.** Each thread calls games on a stack of their own, with a fence at its top (`game/game_stack.cpp`). The relay's registers and stack pointer are kept off it, and exceptions are caught on it.
`game check` litters that stack, and the check of `free` knows it.

**Considered, and not built.** Leaving every call by the guard's jump needs no assembly, but upsets the prediction of returns in each step.

**Cost.** About 20 instructions a call, and 1 GiB of addresses, not of memory, for each thread that calls games. A backtrace from inside a game ends at the call.
Builds with a sanitizer keep to the thread's stack, since those follow no other, so they neither have the fix nor run its tests.

**Test.** `Containment.AnOverrunOfALocalArrayReachesNoneOfTheCallersFrames` ended its program before.
