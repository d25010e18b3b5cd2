# F182: a call that fails under a lock ends every later match of its game

**Found by** an outside test of the clients and of studios' games. One match crashed under a `std::lock_guard`, and every later one on that relay was saved as `game_fault`. So it was after a `static`'s initialiser had once taken 200 ms.

**Cause.** The guard jumps out of a call, so the mutex or the static's guard stays held. 0.4.0 warned of it. The warning was dropped when the allocator's and the loader's locks were mended, though these were not.

**Fix, in part.** A module's calls of `__cxa_guard_*`, `pthread_mutex_*` and `pthread_rwlock_*` go through `game/locks.cpp`.

- After a failed call, the guards of the statics that it was initialising are aborted. The language has the next call run them again.
- A hung call that holds a lock has 50 ms more, and is abandoned as it lets go of the last, or before it takes a first. So a runaway loop round a locked cache leaves that cache whole and free.
  The count is raised before the lock is taken. Otherwise a call that was overdue while it waited would be abandoned just as it got the lock.

**Cost.** Two atomic operations for each lock that a game takes, not measured. A hang under a lock, or in waiting for one, holds its thread for 50 ms longer.
An initialiser that is run again finds what its first run had written.

**Still open.** A crash under a mutex, and a hang that never lets go.
**Tried, and left out: moving the innocent match.** A prototype had an authority whose step timed out in the C library call itself unfit, as a successor with a wrong state does, and so hand off.
In one run of the bug's script on three sites, all three later matches finished, but each was saved with `"diverged": true`, since the relay then fails every replay as a standby. On one site all three ended as `nondeterministic`, which blames them as before and gives no cause.
By reading, it has two more faults. A match that itself crashes under the mutex would move on and jam the next relay too. And an authority has never become unfit in mid-term, with admitted inputs in its draft, which no story or seed covers.
It needs a list of the locks that failed calls left, a state of its own for a seat that cannot run its game, and placement that avoids such a relay.

Other ways were weighed, and not built:

| Way | Why not |
|---|---|
| Release the mutex | Other matches would compute with data that is half changed, and an authority's state prevails over its standbys'. That turns a fault which is reported into a wrong result |
| Load the module afresh, with new globals | `tw_game_entry` has no limit of time, and calls would have to wait for it. It could read other assets than running matches began with, and no copy is ever unloaded |
| Give a slow initialiser 2 s, as the loader has | One that never ends would stop its thread for 2 s in every match |

A module with a runtime of its own, and a module's libraries, do not call through the pointers that are replaced. `pthread_once` is not followed: the C library resets it during the jump or not, by where the stacks lie,
so a reset of ours could undo another thread's run. For that reason it has no test either.

**Tests.** In `tests/game/containment_test.cpp`, `Containment.AStaticWhoseInitialiser*` and `AHangThatKeepsTakingALockLeavesItFree` failed before. `ACrashUnderALockLeavesItFree`, `AHangThatNeverLetsGoOfALockLeavesItFree`
and `OwnRuntime.AStaticWhoseInitialiserCrashedIsBuiltByTheNextCall` are expected to fail.
