# F185: the console called a relay that crashed in mid-drain "drained"

**Found by** a test of the console that killed a relay whose drain waited for a match.

**Cause.** It took "unheard, and last heard draining" for "drained". `peers[]` in the status does not say whether the drain ended.

**Fix, in part.** It says "last heard draining", as a warning. `tests/web/console.test.js` expects those words.

**Open.** To tell the two apart, a relay's peers must learn how its drain ended. That takes a last message which survives loss though its sender is gone, and a new field of the status. It was not built.
`Program.PeersTellADrainThatEndedFromOneThatACrashCutShort` is expected to fail.
