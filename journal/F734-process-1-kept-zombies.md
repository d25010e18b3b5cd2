# F734: as process 1, a relay kept zombies

**Found by** a tester, with `outside/first-process-keeps-zombies`.

**Cause.** The children of a spawner that dies go to process 1, and the relay waited only for processes that it had started.

**Fix.** A relay that inherits orphans reaps whatever has died, each time that it looks after its spawners. Code that waits for a process of its own takes a missing one for dead.

**Not chosen:** forking a small init that passes signals on. A runtime that signals every process of a container would then deliver each SIGTERM to the relay twice.

**Cost.** As process 1, the log can rarely give status 0 for a gateway that died of a signal.

**Test.** `Orphans.F734...`, which was expected to fail, and did, until this fix.
