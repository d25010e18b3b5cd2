# F1225: a scene of the highest tick made a spectator's ticks go back

**Found by** the `watcher` fuzz target, in an ordinary run of CI. A spectator gave its game tick 4,294,967,295, and then tick 7.

**Cause.** A scene's number is its tick divided by the stride, rounded up, and that sum overflowed. The scene got a low number, so an early one passed for newer. No relay sends such a tick: it is two years into a match.

**Fix.** The number is worked out with no overflow, and the one tick that has none is malformed.

**Test.** `Scenes.F1225*` failed without the fix, and the fuzzer's input now passes.
