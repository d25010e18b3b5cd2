# F208: events do not catch up after an outage on a wide, lossy line

**Found by** the independent test of the fixes to delivery. With 16 to 32 events a tick, 5 to 10% loss and an outage of 4 s, `SAVED` came 2.5 to 19 s late in 23 runs of 28. Before the fix of [F177](F177-events-behind-frames.md) it did in none of 20. No event was lost.

**Cause.** That fix. It is not traced further.

**Still open,** with no fix tried and no test. F177's fix stays, since it traded lost events for a wait.
