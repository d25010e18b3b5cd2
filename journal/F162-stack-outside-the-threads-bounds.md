# F162: a game that checked its stack against its thread's bounds found it used up

**Found by** an outside test of the fixes for games' faults. A step that limits its recursion by `pthread_getattr_np`, as script engines do, ended every match at tick 0. It played on 0.4.0.

**Cause.** The fix of [F136](F136-local-array-overrun.md) runs games on a stack apart, and the C library still described the thread's own.

**Fix.** The program defines `pthread_getattr_np`, as it does `exit`. When a game's call asks about its own thread, the answer has the game's stack. Every other answer is the C library's.

**Limit.** Bounds that are asked for outside a call, by a module's constructor or from another thread, are those of the thread's own stack.

**Test.** `Containment.AGameFindsItsStackWhereItsThreadSaysThatItIs` failed before, on the main thread and on another.
