# F182: a call that fails under a lock ends every later match of its game

**Found by** an outside test of the clients and of studios' games. One match crashed under a `std::lock_guard`, and every later one on that relay was saved as `game_fault`. So it was after a `static`'s initialiser had once taken 200 ms.

**Cause.** The guard jumps out of a call, so the mutex or the static's guard stays held. 0.4.0 warned of it. The warning was dropped when the allocator's and the loader's locks were mended, though these were not.

**Fix, in part.** A module's calls of `__cxa_guard_*`, `pthread_mutex_*` and `pthread_rwlock_*` go through `game/locks.cpp`.

- After a failed call, the guards of the statics that it was initialising are aborted. The language has the next call run them again.
- A hung call that holds a lock has 50 ms more, and is abandoned as it lets go of the last, or before it takes a first. So a runaway loop round a locked cache leaves that cache whole and free.
  The count is raised before the lock is taken. Otherwise a call that was overdue while it waited would be abandoned just as it got the lock.

**Cost.** Two atomic operations for each lock that a game takes, not measured. A hang under a lock, or in waiting for one, holds its thread for 50 ms longer.
An initialiser that is run again finds what its first run had written.

**Still open.** A crash under a mutex, and a hang that never lets go. These ways were weighed, and none was built:

| Way | Why not |
|---|---|
| Release the mutex | Other matches would compute with data that is half changed, and an authority's state prevails over its standbys'. That turns a fault which is reported into a wrong result |
| Hand the innocent match to another relay, as a successor with a wrong state does | The relay then fails every replay as a standby, which counts as divergence. With no fit seat the match ends as `nondeterministic`, so it would still be blamed. Seating and placement would have to learn that a relay has lost a game |
| Load the module afresh, with new globals | It is the one way that is right for every match. But `tw_game_entry` has no limit of time, calls would have to wait for it, and no copy is ever unloaded |
| Give a slow initialiser 2 s, as the loader has | One that never ends would stop its thread for 2 s in every match |

A module with a runtime of its own, and a module's libraries, do not call through the pointers that are replaced. `pthread_once` is not followed: the C library resets it during the jump or not, by where the stacks lie,
so a reset of ours could undo another thread's run. For that reason it has no test either.

**Tests.** In `tests/game/containment_test.cpp`, `Containment.AStaticWhoseInitialiser*` and `AHangThatKeepsTakingALockLeavesItFree` failed before. `ACrashUnderALockLeavesItFree`, `AHangThatNeverLetsGoOfALockLeavesItFree`
and `OwnRuntime.AStaticWhoseInitialiserCrashedIsBuiltByTheNextCall` are expected to fail.
