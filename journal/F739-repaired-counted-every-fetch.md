# F739: `results_repaired` counted copies that were never lost

**Found by** a tester. The first start on the data of 0.2.1 counted 40 lost copies of 20 results.

**Cause.** Every fetched copy counted: those fetched again only to compare dates, and those of slots that a change of homes had just brought.

**Fix.** It counts only ids that the relay lacked, in slots that it has not gained since it last caught up. A drain's measure of progress had shared the counter, and has its own now.

A result that was saved while the home was down still counts, since a disk cannot tell what it missed from what it lost. The metric's text now says so.

**Cost.** None.

**Tests.** `Repair.CountsNoCopyAsLost...` was expected to fail until now, and `Repair.CountsEachLostCopyOnce...` failed without the fix.
