# F68: commands that were queued at the end got no answer

**Found by** the independent test of the core.

**How it showed.** At a round trip of 400 ms or more, a client with eight commands waiting closed as `SAVED` with some unanswered.

**Cause.** Commands go one at a time, the authority stayed for only 3 s, and the close refused open inputs but not open commands.

**Fix.** It went with [K12](K12-result-without-verdicts.md), before I knew of it: the result's account settles the open commands too. It has no cost of its own.

**Test.** `QueuedCommands.AreAllAnsweredThoughTheMatchEnds`, which was expected to fail until then.
