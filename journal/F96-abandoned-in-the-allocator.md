# F96: a hang in long calls of the allocator left a thread stuck

**Found by** an independent test that tried 13 kinds of hang on K34's fix. A step that kept filling and dropping a large map stuck its shard after three to nine such matches.

**Cause.** An overdue call was single-stepped until it was back in its module, for at most 50 ms. That is some ten thousand instructions, and jemalloc needs more to flush its cache. The call was then abandoned under a lock.

**Fix.** The guard's handler walks the stack to the module's nearest frame, and overwrites the address to which the library will return (`game/diversion.cpp`). The library finishes at full speed, and the call is abandoned as it returns.
An exception that passes that place is caught there too. While jemalloc is on the stack the call gets 2 s and not 50 ms.

**What went wrong.** A loop over `asprintf` of a huge number crashed the unwinder, which some of the C library's hand-written arithmetic misleads. A fault during the walk now ends only the walk, which is tried again 10 ms later.
If it never succeeds the call is abandoned where it is after 50 ms, as before.

**Considered, and not built.** Stepping with no limit of time would hold the thread for seconds. Making the module's code unexecutable would stop its other matches too.

**Cost.** None in a call that returns in time.

**Test.** `Containment.AHangIsLeftFromTheGamesOwnCodeAndNotFromTheAllocators` has three more kinds of loop, and was abandoned in the C library in the first of them. It now runs under the address sanitizer too. The bug's script holds.
