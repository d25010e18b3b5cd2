# K34: one broken game ended every relay that it reached

**Known** since the guard was built, and shown by the independent test of known issues. A game that called `exit()`, wrote 4 KiB past its state or looped over `malloc`
went from seat to seat, and the sound matches beside it lost their results. After the loop, shards were dead while `/healthz` said 200.

**Cause.** Games run in the relay's process. States lay in the heap among other matches' memory, and the guard jumped out of a hang wherever it was.

**Fix.**

- The program defines `exit`, `_exit`, `_Exit`, `quick_exit` and `pthread_exit` itself. Inside a game's call they fail that call.
- A call writes only to its thread's fenced memory (`game/fence.cpp`), and what it wrote is copied out if it kept within bounds. `game check` works in place, since it
  finds pointers by moving the state.
- A call that is overdue while in one of the process's own libraries is abandoned only when it is back in its module ([F96](F96-abandoned-in-the-allocator.md)).
- A state of over 256 KiB is stepped in place, because copying 4 MiB twice a step would undo what `marking_step` is for. So it is given fenced pages of its own (`game/state_memory.h`).
  One that lies anywhere else is stepped on a copy. The first fix left this case open.
- A module's calls of `free`, `realloc` and `delete` go through checks (`game/frees.cpp`). What it frees is held back, up to 1,024 blocks or 4 MiB for each thread, so a second free is seen before the
  allocator has given the block to another match. So is a free of the state, the stack, a global or a crooked address. The size that `delete` gives is not believed.
- Shards and the control thread note each turn. After 5 s without one, counted in the watchdog's rounds so that a pause does not count, `/healthz` and `/readyz` say 503.

**Considered, and not built.** A process for each match contains everything, but was [measured](game-isolation.md) at ten times the cost of a step, and there was no time to build it.
Poking more often until the thread happens to be in the module is a gamble, since such a loop spends nearly all its time in the allocator.
Ending whatever ran when an authority died would end innocent matches.

**Cost.** Two more copies of the state for each step, and one of each view: by the earlier measurement 13 us for 256 KiB. With all the fixes since 0.4.0, a core hosts 112 matches of a 150 KB game where it hosted 147, and this is the likely cause. A large state takes three mappings, and small pages. The checks of `free` were not measured. A hang inside a library can hold its thread for 50 ms longer.

**Still open.** Wild writes, overruns of a block of the heap, frees of a block's middle, a game's own threads and the C library's inner calls of `exit`. Three ways to contain them were weighed:

- Memory protection keys could make the relay's memory read-only during a call. The processors at hand have none, and a game's calls of the C library write to the relay's heap and thread-local data, so `memcpy` would have to be trusted.
- A heap for games alone needs the program to replace `malloc` for every library, since one may free what another allocated. A damaged one would still be shared by the thread's matches.
- A process for each match cures all of them, at the cost above. It means moving every state into shared memory, and is a new design of the shard.

Within one process no fix can reach a wild write. It is an ordinary store, which only the page tables or the code itself can refuse. Page tables are shared by all threads, so the relay's memory cannot be closed to one of them
while the others work, and a module's code is the studio's. A game that is built with `tidewater-heap-game` has every access checked, and is contained. What could be reached has been since:
[the stack](F136-local-array-overrun.md), [its overflow in the allocator](F137-overflow-in-the-allocator.md) and [the loader's lock](F87-second-version-and-a-shared-library.md).
`Containment.AWildWriteReachesNothing` is expected to fail. What the other deeds do to a process is not repeatable.

**Tests.** In `tests/game/containment_test.cpp`, before the fix, the test of `exit` ended its program, that of overruns damaged its neighbour, and that of the allocator never finished.
`tests/cli/stuck_test.cpp` got 200 from a stuck relay.

`Containment.AnOverrunOfALargeStateReachesNothing` damaged its neighbour, and `Containment.ABadFreeNeverReachesTheAllocator` reached the allocator, which aborted.

**Changed check.** `tests/game_check/check_test.cpp` expected `the game called exit(3)`, and now expects `tick 20: step called exit(3)`. The check still fails the game.
