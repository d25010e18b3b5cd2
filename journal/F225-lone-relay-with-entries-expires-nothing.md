# F225: a lone relay that had entry relays expired nothing

**Found by** the independent test of the fix for K8, which tried meshes of every small shape. 0.4.0 had it too.

**How it showed.** Results outlived the retention for good. Those that were saved before the entry relay came answered `unavailable` once they were due.

**Cause.** A date needed two votes if the file had two relays, but entry relays have no vote.

**Fix.** That rule is gone. A date needs a majority of those that may vote, which is two wherever there are two.

**Test.** `Expiry.ComesToALoneRelayThatHasAnEntryRelay` fails without the fix.
