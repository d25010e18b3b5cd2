# F46: a reload could end every relay

**Found by** the independent test that followed public bug reports. A module whose global threw, or whose copy still ended in zeros, killed each relay that reloaded.
So did any reload at a limit on threads.

**Cause.** `dlopen` ran in the relay, unguarded. And the reload's thread was started outside the `try` that turns a failure into a refusal.

**Fix.** Each new version is first loaded, through `tw_game_entry`, by a process of its own (`game/module_trial.cpp`). If that dies, the refusal says how, with the last that it printed.
A file whose last section header is zeros is refused unread, since one with zeros for data only could load and play wrongly.
A thread that cannot start is a refusal too. The resolver's threads, which started after the file had been taken, are now started later if they must be.

**Considered, and not built.** Guarding `dlopen` would jump out with the loader's lock held. A `fork` would stall the shards while their pages were copied.

**Cost.** A module's start-up code and `tw_game_entry` run twice, so loading takes twice as long, and needs one spare process.
Start-up code that passes its trial and crashes a moment later in the relay is not caught.

**Tests.** `Neighbours.AModuleThatDiesAsItLoadsIsRefusedAndTriedAfresh` and `Neighbours.ACopyThatStillEndsInZerosIsRefused` killed the test program before.
In `tests/backend/reload_test.py` the relay exited with status 1.
