# F970: an input was judged by only the last of two slips

**Found by** seeds 671003602 and 671006209 with `--entries`. Every relay was starved. An input that came 159 ms late was applied, and called 14 ticks late at 128 Hz.

**Cause.** It waited unread while the clock stood at tick 269, and then, after a commit, at 270. The referee remembered only how long the clock had stood at the latest such tick, so the arrival was dated 55 ms too early.

**Fix.** `Standstills` keeps the last 128, and moves an arrival through each in turn.

**Cost.** Up to 2 KiB in a match whose clock has slipped.

**Test.** `Stall.F970*` failed without the fix. Both seeds pass with it.
