# F54: a stalled reader of the log kept a drained relay from exiting

**Found by** the independent test of faults from public reports (`stuck-log-hangs-drain`).

**How it showed.** With the pipe of standard error full, a relay drained and then hung, deaf to every signal but SIGKILL.

**Cause.** The last step joined the log's thread, which was blocked in `write`.

**Fix.** That flush, and the message about a hung disk, get a second each. The process then exits with the status that it would have had. Nothing else was tried.

**Cost.** The last lines are lost if the reader is more than a second behind.

**Test.** `Program.ADrainEndsThoughNobodyReadsTheLog`.
