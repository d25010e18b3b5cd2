# F1222: the audit did not know that a clock slips over a standstill

**Found by** running the audit on a stalling machine, for [F1220](F1220-a-trial-blamed-relays-for-its-machine.md). `past-window-loses-its-tick` broke 23 times: inputs that left 154 to 239 ms after their ticks were shown kept them.

**Cause.** When a relay does not run and nothing reaches it for 50 ms, its matches' clocks slip by that time (F653), so the window ends later. The relays' own counts of late ticks were all within the window. The promises did not mention that slip, and the audit did not allow for it.

**Fix.** The audit notes its own stalls from 30 ms, since the usual gap between datagrams adds to them. A late input that kept its tick is counted, not convicted, if the stalls between its tick's frame and its sending explain it, each by its length and 50 ms. That bound is a reviewer's: at first a stall of 31 ms excused any lateness. Another found that two threads each noted the same stall, so overlaps are now merged. The promises now give the rule.

**Left.** The same run had 44 creations refused with `no_room`, from threads that waited for a core 60 to 80% of the time. Those answers were true. The audit excuses them only within 2 s of a stall of 50 ms or a fault. A run with 55% of stalls passed.

**Test.** `Excuses.F1222*` failed without the fix.
