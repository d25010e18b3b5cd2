# F722: a download said `not_recorded` of a match that nobody had found

**Found by** a tester, with `doors/not-recorded-without-proof`.

**Cause.** The answer came from a bit of the id, after any reply but `NoSuchMatch`.

**Fix.** It needs a reply that shows the match: running or saved. Any other is passed on. It costs nothing.

**Test.** `GameLimits.NoMatchIsCalledUnrecordedUntilItIsFound`.
It was seen to fail without the fix.
