# F159: a relay brought its own mesh's expiry into another

**Found by** an outside test of the fix of [F123](F123-backups-outnumber-marks.md), which caused it.

**How it showed.** A relay was tried out alone with a short retention, and then added to a mesh that had none. All older results then answered `result_expired`, though their rows were intact.

**Cause.** The date that most sites have found due was a majority's word only where it was reached, but was kept through any edit, and taken from any one peer.

**What failed.** A relay dropped it at an edit unless the relays of its last file were most of the new one's. See [F168](F168-foreign-expiry-returns.md).

**Fix.** That date is gone: a live copy never counts as expired on another relay's date.

**Cost.** F123 is open again. The date that F12 keeps still spreads from another mesh, and makes older results `unavailable` while two of their homes do not answer.

**Test.** `Expiry.ARelayThatHadARetentionInAMeshOfItsOwn...`, which failed before.
