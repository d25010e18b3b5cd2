# F182: a call that fails under a lock ends every later match of its game

**Found by** an outside test of the clients and of studios' games. One match crashed under a `std::lock_guard`, and every later one on that relay was saved as `game_fault`. So it was after a `static`'s initialiser had once taken 200 ms.

**Cause.** The guard jumps out of a call, so the mutex or the static's guard stays held. 0.4.0 warned of it. The warning was dropped when the allocator's and the loader's locks were mended, though these were not.

**Still open,** with no fix tried. The warning is back. A static's guard could be aborted, by following `__cxa_guard_acquire` as `free` is followed. To release a mutex would show other matches data that was half changed.

**Test.** `Containment.ACrashUnderALockLeavesItFree` is expected to fail.
