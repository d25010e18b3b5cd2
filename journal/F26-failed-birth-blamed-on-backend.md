# F26: a creation that failed was fed as `ended_by_backend`

**Found by** the independent test of failover. A relay was cut off as it was asked for a match, and answered 503. When it was back, the feed said that the backend had ended
a match with the lobby's reference, while the lobby's real match was being played.

**Cause.** A birth that could seat no standby was given up with the order that serves the API's `end`, and that order had only one reason.

**Fix.** The order carries its reason, and a failed birth ends as `expired`, as the backend's guide says of matches whose tickets nobody has.

**Considered, and not built.** Sending no order would give the same reason, but the match would take up room for a minute. Saving nothing is not safe, since homes may already know of the match and would feed it as lost.

**Cost.** None.

**Test.** `FailedBirths.AreNotFedAsEndedByTheBackend`, which was expected to fail until now. The bug's script holds.
