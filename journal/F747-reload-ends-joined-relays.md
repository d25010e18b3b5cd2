# F747: a reload ended joined relays, and their matches

**Found** by a tester: `last-entry-relay-takes-matches`, `entry-only-site-ends-joined-relays` and `older-file-ends-joined-relay`.

**Cause.** The rule for applicants was also applied to running relays. Everybody dropped a relay that the file would not admit, and it exited at the first such file that it saw, even an older one.

**Fix.** Nobody drops a member for what the file says. If its site has gone, the site stays in the mesh, with `in_file` false, for as long as the member does.
A relay that meets an objection turns to the other listed relays. It drains once all that it reaches object, and they are a majority, or 16. The exit without a drain is deleted.
To refuse the reload would not do: a relay can start with the file, or be cut off from the joined ones.

**Cost.** A match that is limited to sites and has nowhere else to sit holds that drain up until it ends.

**Tests.** `JoinedSeats.F747AreHandedOver...` and `AnOlderFile.F747EndsNoRelayOfANewSite`. Both failed without the fix.
