# F147: what an abandoned call had allocated was never freed

**Found by** an outside test of games' faults. Twelve matches hung in a loop that appended to a vector, and their relay grew from 77 to 1,869 MiB.

**Cause.** The guard jumps out of a call, so no destructor runs.

**Fix, in part.** A module's `new` and `delete` count what its call holds. If that is over 1 MiB when the call is overdue, its next `new` throws, and it has 20 ms to unwind. It fails as a hang whatever it does then.
The shard then gives its free pages back to the kernel. Without that the bug's script still reached 1,733 MiB: shards keep what is freed, so each hang ran through the last one's pages at speed, and on into new ones.
Only that script shows this part.

**Considered, and not built.** Freeing every block that the call had allocated is unsafe, since a global or an older block may point to one. Throwing from anywhere else ends in `std::terminate`, or skips the cleanup.

**Cost.** Such a hang holds its thread for up to 20 ms longer. The count was not measured.

**Still open.** A crash, a hang that uses `malloc` or a C++ runtime of its own, and one that takes longer to unwind, lose what they held. Only a process for each game could take that back.

**Tests.** `Containment.AHangThatHoardsMemoryGivesItBack` found the blocks still held before. `Containment.ACrashGivesItsMemoryBack` is expected to fail.
