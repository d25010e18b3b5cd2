# F724: spawners that die again

**Found by** a tester, in two of two runs each.

- One that was killed again within 5 s stayed dead until then. A takeover waited 1.55 s for its module.
- If the module exited as it loaded, each request restarted it: 911 loads in 6 s, and 871 in 0.6.0. Nothing logged the cause.

**Cause.** The gap between starts went by who asked, and not by how the last spawner had fared.

**Fix.** One that had loaded its module, and was then killed, is replaced at once, however often. After any other end the gap doubles from 20 ms, up to 1 s if a match needs it and 5 s if none does.
A request in that gap is dropped, so its child ends at once: to keep it would have let a standby's replay hold its thread for the gap. `spawner_restarts` logs the cause.

**Cost.** Once a module can be loaded again, a match may wait a second for the next try.

**Left.** A takeover while the new spawner loads still waits for it. Only a second spawner for each build, with its memory, would end that.

**Tests.** `SlowStart.F724AModuleThatNoLongerLoads...` saw 60 loads without the fix. `GameFaults.F724...` had a bound of 2 s of real time. It now waits for the death, lets the relay's 50 ms pass, and requires the
replacement once the control thread has answered twice. Its second round failed without the fix.
