# F850: a minority's short retention destroyed results

**Found by** a tester. A short retention had reached two sites of five. Two others paused for 5 s, and all 40 results expired for good. With two of four, one orderly restart did it.

**Cause.** `Calendar::agree` took the median retention of the sites that it heard. For clocks it already counted from all sites.

**Fix.** A silent site counts as keeping results for ever. So a retention applies only if most of all the sites have one as short.

**Cost.** Amid a rollout of a shorter retention, expiry can wait for a site that is down.

**Test.** `Expiry.F850...`. It failed without the fix.
