# F811: with unequal budgets, a site's restart waited a minute and exited with 1

**Found by** a tester, with `larger-budget-blocks-drain`. The fix of F741 brought it.

**Cause.** A drain made do with a small budget only if no relay was missing. A draining relay counted as missing, so a site's two large relays waited for each other. So did a dead relay, however small its budget.

**Fix.** A drain does not wait for a relay that is draining too, nor for one of its own site that has drained. It still waits for a drained relay of another site, which can return meanwhile.

**Open.** The only large relay still waits for a dead small one, and exits with 1. Nothing is lost. The sweep cannot tell a dead relay's budget: `Relay` would have to carry the mesh file's `recordings_mib`.
Waiting for no dead relay would bring F741 back. `DrainProof.WaitsForNoDeadRelayWithASmallBudget` is marked as a known bug.

**Cost.** When all the large relays leave together, their recordings go to small ones, which evict them sooner.

**Tests.** `DrainProof.WaitsForNoLargeBudgetThatLeavesWithIt` failed without the fix. The script's drains now exit with 0 after 1.6 s.
