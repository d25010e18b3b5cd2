# F874: the predicted world stepped backwards by part of a tick

**Found by** a tester, with `world-runs-backwards`. With an input delay, `from_tick + fraction` fell from 46.0 to 45.04.

**Cause.** `Prediction::show` remembered only the tick that it drew towards. It drew that tick whole while it waited, and then drew the way to it again.

**Fix.** It remembers the fraction too, and never draws a smaller one towards the same tick. It costs nothing.

**Test.** `WholeWorld.F874...`, which failed without the fix. The tester's script and its control then passed, once each.
