# F222: a call that waits for a hung call's mutex is ended too (open)

**Found by** the independent test of the fix for [F182](F182-failed-call-keeps-its-lock.md), on a relay of three threads.

**How it shows.** One match loops round a mutex that it holds for 2 ms at a time. In 8 rounds of 9, one or two sound matches on other threads were saved as `game_fault`. The mutex is left free, and later matches play.

**Cause.** The C library's mutex is not fair, so the waiter sleeps until the hung call is abandoned. That sleep is charged to it, so it is overdue as it gets the lock.

**No fix was built.** Giving a call its time afresh after it had waited would spare the waiter. But a hung call waits too, and its second term would use up the waiter's.
The watchdog also vouches to the standbys for a bounded time of one call, and that bound would double. The rules for games say that a call takes no lock.

**No test.** Whether the waiter is charged enough depends on when the watchdog gets a core, so a test would pass or fail by chance.
