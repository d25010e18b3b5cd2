# F45: one module's floating-point mode reached other games

**Found by** the independent test of games. With a module built by `-Ofast` in the mesh file, another game saved wrong outcomes, or ended as `nondeterministic` at a failover.

**Cause.** Such a module's start-up code turns flush-to-zero on for the thread that loads it. Shards inherited that at a start but not at a reload,
and lost it again when the guard jumped out of a signal handler.

**Fix.** The guard sets the mode with which a program starts before and after every call, for SSE and the x87. Relays, `replay` and `game check` all call games through it.

The process had more to share, and `game/surroundings.cpp` now holds it still:

| What | Could have | Now |
|---|---|---|
| The stack's size, which followed `ulimit -s` | A deep recursion fail on one relay only | 8 MiB |
| The locale | One module's `setlocale` put commas in another's numbers | C |
| The working folder | Relative paths move | Put back after loading |
| Signal handlers | A module's crash reporter replace the guard, for every game | Put back after loading |

**Cost.** Two reads of control registers on each side of a call. A game built with `-Ofast` now keeps its denormal numbers, which is slower where it has many. If its state depended on their
being flushed, it diverges between 0.4.0 and this release, and its old recordings need 0.4.0 to replay. A game that needs over 8 MiB of stack can no longer get it from `ulimit`.

**Tests.** In `tests/game/neighbours_test.cpp`, `EveryCallHasTheSameFloatingPointMode` and `LoadingLeavesTheProcessItsHandlersLocaleAndFolder` failed before.
`AThreadsStackDoesNotFollowTheLimitThatTheProgramStartedWith` was written with the fix, and was not run without it.
