# F724 (open): spawners that die again

**Found by** a tester, in two of two runs each.

- One that is killed again within 5 s stays dead until then. A takeover waited 1.55 s for its module.
- If the module exits as it loads, `Spawner::request` restarts it with no gap: 911 loads in 6 s, and 871 in 0.6.0. Nothing logs the cause.

Neither has an attempt or a test.
