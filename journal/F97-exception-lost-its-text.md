# F97: an exception of a statically linked game was reported as `aborted`

**Found by** an independent test that built one game in eight ways. With `-static-libstdc++ -static-libgcc`, 0.4.0 gave the exception's text, and F44's fix lost it.

**Cause.** Since that fix such a module throws with its own copy of the unwinder. The guard's `catch` is entered through the process's copy, which sets up a table at its own first use, and aborts if it has had none.

**Fix.** Each thread that calls games uses the process's unwinder once, before its first call. The find's note suspected the binding of `__cxa_throw`, which can stay as it is.

**Cost.** None.

**Test.** `OwnRuntime.AnExceptionKeepsItsTextAndLeavesNoneBehind` got `step aborted` before. The bug's script holds.
