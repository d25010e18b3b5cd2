# F914: a wide, lossy line fetched the world slowly

**Found by** a tester of [F475's](F475-state-never-fetched.md) fix: 36 to 49 s at 15% loss, where 0.6.0 took 9 to 15.

**Cause.** Any loss over a tenth counted as the parts' doing. Parts also replaced frames that were already few, which failed about one `--world` seed in 400, such as 673000314.

**Fix.** Parts may add a tenth to what a path with no queue loses without them. They replace thinned frames only on a full path, and bursts grow with the stride.

| 200 kB, simulated | 0.6.0 | Before | Now |
|---|---|---|---|
| 15% loss | 7 s | 15 s | 6 s |
| 20% | 10 s | 24 s | 7 s |
| 20%, at 10 frames a second | Over 90 s | 74 s | 36 s |

**What failed.** Learning the path's own loss behind a queue too: full lines were flooded again.

**Cost.** Bursts of up to 8 kB where frames are few.

**Test.** `WholeWorld.F914*`. It was seen to fail without the fix.
