# F14: a failed XFS killed the relay

**Found by** the independent test of results and recordings (`failed-xfs-kills-relay`).

**How it showed.** When its file system shut down, the relay died of SIGBUS with every seat that it held.

**Cause.** SQLite maps the index of its log, and an I/O error on a mapping is a signal.

**Fix.** A disk thread that meets that signal stays in its handler, and since [F1250](F1250-index-on-a-full-disk.md) tries the access again. The disk then counts as hung, which the relay already outlives.

**Considered, and dropped.** An exclusive lock keeps the index in memory, but shuts out the documented backup. Mapping a blank page over the fault would let the thread go on,
but SQLite could then take the log for empty and write over it.

**Cost.** The store stays failing until the relay is restarted, which a file system that has shut down needs anyway. It is reported after 10 s, and as a hang.

**Test.** `FailedMapping.DoesNotKillTheProcess`. It used to call the store on its own main thread, where the fix would hang it. It now makes the same fault on the relay's disk thread.
