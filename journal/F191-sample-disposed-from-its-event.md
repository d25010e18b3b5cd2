# F191: the C# sample threw if it was disposed from its `Closed` event

**Found by** an outside test of the C# binding.

**Cause.** `Frame` went on polling after it had raised `Closed`.

**Fix.** It returns. The finder's script shows it, and the project has no test of its own.
