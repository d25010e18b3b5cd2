# F160: a final frame could lack verdicts

**Found by** the independent test of the fixes to large views. Our own fix of [F42](F42-pieces-never-added-up.md) caused it.

**How it showed.** With a view of 16 KiB and a line that was dark across the end, the final state came with 30 to 60 applied inputs still open. If no frame followed, a client of 0.4.0 called them `MATCH_OVER`.

**Cause.** I had taken verdicts out of settled frames, thinking that later frames would always bring them. But clients take a final frame to hold them all.

**Fix.** A final settled frame has every verdict. The reason for holding them back was that later heads might lack those inputs, and it has no later head.

**Test.** `LargeViews.TheFinalOneBringsEveryVerdictThoughTheLineWasDarkAcrossTheEnd` was three verdicts short without it.
