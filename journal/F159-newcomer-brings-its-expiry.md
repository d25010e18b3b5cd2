# F159: a relay brought its own mesh's expiry into another

**Found by** an outside test of the fix of [F123](F123-backups-outnumber-marks.md), which caused it.

**How it showed.** A relay was tried out alone with a short retention, and then added to a mesh that had none. All older results then answered `result_expired`, though their rows were intact.

**Cause.** The date that most sites have found due was a majority's word only where it was reached, but was kept through any edit, and taken from any one peer.

**Fix.** A relay drops it at an edit unless the relays of its last file are most of the new one's, on most of its sites.

**Cost.** An edit that doubles a mesh drops the date everywhere, which leaves F123 open for that case.

**Not covered.** A smaller mesh that joins a larger one takes on its date. Its older results look just like restored backups.

**Test.** `Expiry.ARelayThatHadARetentionInAMeshOfItsOwn...`, which failed before.
