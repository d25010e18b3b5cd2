# F763: a drain counted rotten rows

**Found by** a tester's `storage/drain-trusts-rotten-results`, which lost all 20 that had rotted.

**Cause.** Digests cover ids, and come from tallies, so the taker read no row.

**Fix.** It scrubs every slot that the leaver lists for it. Damage starts its repair over, which fetches what was thrown out. What was scrubbed stays so for that drain. To skip the slots that two staying homes hold was dropped: neither copy would be verified.

**Cost.** See [the design](drain-proof.md#what-it-costs).

**Tests.** `DrainProof.CountsNoRottenRow` failed without the fix. The script holds, also with `two`.
