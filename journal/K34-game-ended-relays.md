# K34: one broken game ended every relay that it reached

**Known** since the guard was built, and shown by the independent test of known issues. A game that called `exit()`, wrote 4 KiB past its state or looped over `malloc`
went from seat to seat, and the sound matches beside it lost their results. After the loop, shards were dead while `/healthz` said 200.

**Cause.** Games run in the relay's process. States lay in the heap among other matches' memory, and the guard jumped out of a hang wherever it was.

**Fix.**

- The program defines `exit`, `_exit`, `_Exit`, `quick_exit` and `pthread_exit` itself. Inside a game's call they fail that call.
- A call writes only to its thread's fenced memory (`game/fence.cpp`), and what it wrote is copied out if it kept within bounds. `game check` works in place, since it
  finds pointers by moving the state.
- A call that is overdue while in one of the process's own libraries is single-stepped until it is back in its module, and abandoned there (`game/stepping.cpp`).
- Shards and the control thread note each turn. After 5 s without one, counted in the watchdog's rounds so that a pause does not count, `/healthz` and `/readyz` say 503.

**Considered, and not built.** A process for each match contains everything, but was [measured](game-isolation.md) at ten times the cost of a step, and there was no time to build it.
Poking more often until the thread happens to be in the module is a gamble, since such a loop spends nearly all its time in the allocator.
Ending whatever ran when an authority died would end innocent matches.

**Cost.** Two more copies of the state for each step, and one of each view: by the earlier measurement 13 us for 256 KiB. With all the fixes since 0.4.0, a core hosts 112 matches of a 150 KB game where it hosted 147, and this is the likely cause. A hang inside a library can hold its thread for 50 ms longer.

**Still open.** A state of over 256 KiB is stepped in place, because copying 4 MiB twice a step would undo what `marking_step` is for. It needs fenced pages of its own,
and so another type than `Bytes` in `Replica` and `StateChanges`. `Containment.AnOverrunOfALargeStateReachesNothing` shows it, and is expected to fail.
Wild writes, a bad `free`, a game's own threads and the C library's inner calls of `exit` need a separate process.

**Tests.** In `tests/game/containment_test.cpp`, before the fix, the test of `exit` ended its program, that of overruns damaged its neighbour, and that of the allocator never finished.
`tests/cli/stuck_test.cpp` got 200 from a stuck relay.

The test of the allocator is skipped under the address sanitizer, whose own allocator it could not step out of in time. The real one can take too long as well, which is F96.

**Changed check.** `tests/game_check/check_test.cpp` expected `the game called exit(3)`, and now expects `tick 20: step called exit(3)`. The check still fails the game.
