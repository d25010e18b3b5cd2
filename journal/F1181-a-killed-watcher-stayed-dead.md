# F1181: a killed watcher was never replaced

**Found by** a tester, who read the code. On real relays, `tw-watcher` stayed a zombie for the minute that we waited. With no watcher, the crash of a two-seat match's authority left it with none.

**Cause.** The relay forked it once, and never looked again.

**Fix.** The main thread looks every 50 ms, starts another at most once a second, and logs `watcher_restarts`. The wills are now in a memory file, so the new one is a fresh start of the relay's program.
A fork of a running relay would hold up its shards, and keep a copy of their memory. The first watcher is still forked, before there is either.
A semaphore told the watcher that a shard had started. The first used that up, so it is now a flag.

**Cost.** One descriptor. A crash before the new watcher runs is a silent death. One that is only stopped is not replaced.

**Test.** `GameFaults.F1181...` failed without the fix. It also failed when we killed the second watcher just before the relay, so it does depend on the notice.

**What the fix broke.** A tester saw every orderly stop log `watcher_restarts`: a watcher exits with 0 once the shards have ended, and was replaced. Only one that did not is now. The same test checks the log, and failed on that before.
