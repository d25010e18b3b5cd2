# F137: a stack that overflowed inside the allocator wedged the shard

**Found by** an outside test of games' faults. A step recursed without end, with a small vector in each frame. After about three such matches the shard hung for good, and then the successor's.

**Cause.** The deepest frames are the allocator's, so that is where the stack ran out. Only an overdue call was let finish in a library ([F96](F96-abandoned-in-the-allocator.md)). A fault was left at once, with the lock held.

**Fix.** Below the [games' stack](F136-local-array-overrun.md) lie 256 KiB that are closed. If one of the process's libraries faults there, the guard opens them, and diverts its return as for a hang. They are closed again after the call.

**Cost.** None in a call that does not overflow.

**Test.** `Containment.AnOverflowOfTheStackIsLeftFromTheGamesOwnCodeAndNotFromTheAllocators` hung before.
