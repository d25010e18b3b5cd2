# F185: the console called a relay that crashed in mid-drain "drained"

**Found by** a test of the console that killed a relay whose drain waited for a match.

**Cause.** It took "unheard, and last heard draining" for "drained". `peers[]` in the status does not say whether the drain ended.

**Fix, in part.** It says "last heard draining", as a warning. `tests/web/console.test.js` expects those words.

**The rest.** We had thought that it takes a last message which survives loss. It does not, since a lost one only leaves the warning. A relay's last beacon now says how its drain ended,
and goes to all at once, as [a stop needs](F266-a-stop-needs-witnesses.md) anyway. The test is
`Program.PeersTellADrainThatEndedFromOneThatACrashCutShort`.
