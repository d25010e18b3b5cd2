# F771: a client gave an old frame after the result's verdicts

**Found by** a tester, with `window/old-frame-undoes-acknowledged-inputs`.

**Cause.** A final state that comes alone has no frame's number. So a delayed frame still seemed the newest, though it lacked inputs that had just been called applied.

**Fix.** Once the match is over, the client takes only final frames. It costs nothing.

**Test.** `LoneFinalState.F771IsFollowedByNoFrameThatItOvertook`, which failed without the fix.
