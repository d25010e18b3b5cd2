# F221: a hang round a C11 mutex or a timed lock still jammed the game

**Found by** the independent test of the fix for [F182](F182-failed-call-keeps-its-lock.md), in its part on locks.

**How it showed.** One match looped round an `mtx_t` or a `std::timed_mutex`, and every later match of that game on the relay was saved as `game_fault`.

**Cause.** Only the plain `pthread` calls were followed. A timed lock was not counted though its unlock was, so one inside a plain mutex also hid that.

**Fix.** The `mtx_*` calls, and the timed forms of mutexes and read-write locks, are followed too. Spin locks are not: most are a game's own atomics, which no list of functions finds.

**Test.** `Containment.AHangThatKeepsTakingALockLeavesItFree` has both kinds, and fails without the fix.
