# F1221: the checker blamed a successor for a verdict that it had inherited

**Found by** repeating [F1220](F1220-a-trial-blamed-relays-for-its-machine.md) on a stalling machine. Two of three trials said that inputs lost their ticks at a change of authority, though they had come up to 516 ms early.

**Cause.** Each verdict was `too_far_ahead`. The players had sat out a long wait, and stamped their inputs over 20 ticks past their newest frames. Each was submitted before the predecessor's log ended, and its neighbours that came later were applied.
So the predecessor refused them, rightly, and the successor only delivered what it found in its log. The checker took every verdict that came with the successor's frame for the successor's.

**Fix.** Such a verdict passes if another relay was handed the input before the log ended, and it was over 300 ms past its client's newest frame. The second part is the rule that already holds within an epoch. Both records now pass.

At first it was enough that the input had been submitted by then. A reviewer showed that this excused 35 verdicts of a referee that was patched to be wrong.

**Test.** `TakenOver.F1221*` failed without the fix. `TakenOver.F749*` still convicts an input that was not far ahead.
