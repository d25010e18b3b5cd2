# F209: a step that slept for 100 s was not faulted

**Found by** an outside test of studios' games, as a lead. A unit test confirmed it for `sleep`, `usleep`, `nanosleep` and `clock_nanosleep`.

**Cause.** The watchdog's first signal, after 10 to 20 ms, ends such a sleep with `EINTR` whatever `SA_RESTART` says. The step then returned, and its match went on slowly where it should have ended as `game_fault`.
The earlier tests slept in loops.

**Fix.** During a call, a module's four sleeps go on after a signal (`game/sleeps.cpp`). `poll`, `select` and the sleeps of a module's libraries still return early, which the manual now says. Such a call has not slept for 50 ms, and holds nobody up for that long.

**Considered, and not built.** Sending no signal to a sleeping thread would cover them all. But a signal also makes a thread runnable, and so stops the charge on one that waits for the allocator's lock on a starved machine. Sound games would be convicted more often.

**Cost.** A game that asks to sleep for 50 ms or more in a call, and used to get away with it, now ends as documented.

**Test.** `Containment.ALongSleepIsAHangThoughTheGuardsSignalWakesIt` failed for all four before.
