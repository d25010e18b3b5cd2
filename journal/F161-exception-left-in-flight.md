# F161: a failed call left an exception in flight on its thread

**Found by** an outside test of the fixes for games' faults. Two matches hung while they filled a `std::map`. A sound match on their thread, whose scope guard asks `std::uncaught_exceptions()`, then diverged.

**Cause.** The fix of [F147](F147-abandoned-calls-leak.md) throws `bad_alloc` into such a hang, and the guard jumps out if the unwinding takes too long. The jump left the thread's `__cxa_eh_globals` as they were.
Any crash or hang in a destructor that unwinding runs, or in a catch block, did the same. So did a plain throw from a module with a runtime of its own: one runtime counted it up, and the other down.
Besides, an exception's `what()` and destructor ran after the guard had let go, so a crash or hang in either took the relay.

**Fix.** The guard copies the program's state before each call, and puts it back after a failure. It also clears that of each runtime that a module exports. The call lasts until its exception is destroyed.

**Cost.** A copy of 16 bytes a call, not measured. An abandoned call's exceptions are lost with the rest of its memory.

**Tests.** `Containment.ACrashAmidAnExceptionLeavesNoneBehind`, `AHangAmidAnExceptionLeavesNoneBehind` and `OwnRuntime.*` found an earlier call's exception before. `Containment.AnExceptionsOwnCodeIsGuardedToo` died of SIGILL.

**Still open.** A static runtime whose symbols are hidden cannot be found by `dlsym`, and keeps its count. Only that module sees it. `OwnRuntime.ThatIsNotExportedIsLeftWithNoExceptionEither` is expected to fail.
Not tried: the file's full symbol table, which a stripped module lacks, and resetting all of the module's thread-local data, which would take sound matches' caches too.
