# F206: a spectator of a dear game waits 9 s when its relay dies

**Found by** the independent test of the fixes to delivery. With a step of 3 ms and 4 events a tick, the wait was 8.6 to 9.3 s. Before the fix of F173 it was 2.2 s, and no event was lost.

**Cause,** by reading. That fix has the next relay replay 10 to 12 s whenever the ledger holds 1,024 events, and it shows nothing meanwhile.

**Still open,** with no fix tried and no test. The relay should go back only as far as its spectators need. F173's fix stays, since it traded lost events for a wait.
