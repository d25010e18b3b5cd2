# F811: with unequal budgets, a site's restart waited a minute and exited with 1

**Found by** a tester, with `larger-budget-blocks-drain`. The fix of F741 brought it.

**Cause.** A drain made do with a small budget only if no relay was missing. A draining relay counted as missing, so a site's two large relays waited for each other. So did a dead relay, however small its budget.

**Fix.** A drain does not wait for a relay that is draining too, nor for one of its own site that has drained. It still waits for a drained relay of another site, which can return meanwhile.

**A dead relay with a small budget** was still waited for at first, since a sweep could not tell its budget. `Relay` now has the mesh file's, and a drain waits only for one that is larger than the best on offer.
Waiting for no dead relay would bring F741 back, and the budget that it last reported is unknown after a restart. `DrainProof.WaitsForNoDeadRelayWithASmallBudget` failed without that.

**Cost.** When all the large relays leave together, their recordings go to small ones, which evict them sooner.

**Tests.** `DrainProof.WaitsForNoLargeBudgetThatLeavesWithIt` failed without the fix. The script's drains now exit with 0 after 1.6 s.
