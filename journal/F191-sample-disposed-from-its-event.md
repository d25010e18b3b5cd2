# F191: the C# sample threw if it was disposed from its `Closed` event

**Found by** an outside test of the C# binding.

**Cause.** `Frame` went on polling after it had raised `Closed`.

**Fix.** It returns. That left the same mistake in a `Confirmed` handler, so `Frame` now returns after any handler that has disposed of the player.

**Test.** In `tests/ports/run`, one C# client disposes of the sample from `Confirmed`, and another from `Closed`.
