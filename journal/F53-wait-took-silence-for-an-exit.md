# F53: `drain --wait` took a failed connection for an exit

**Found by** the independent test of faults from public reports (`drain-wait-says-exited-too-soon`).

**How it showed.** With "host unreachable" on the way to the relay, the command said "has exited" and returned 0 while the relay still led a match.

**Cause.** Any failure to connect was the proof. Telling a refusal from a missing route would not have been enough, since a relay that is killed refuses too.

**Fix.** The proof is the relay's own word. After a drain it keeps its API for a second, if its status was being read, and answers with `drained` and whatever it left undone.
The command succeeds only if it saw that and the relay then went. It fails if another run answers first, or after 30 s of failed connections. A relay of 0.4.0 does not say, and is judged as before.

**Cost.** A watched drain takes a second longer. A command that is stalled through that second reports a failure for a drain that succeeded.

**Test.** `Program.WaitingForADrainFailsIfTheRelayIsKilledInTheMiddleOfIt`.
