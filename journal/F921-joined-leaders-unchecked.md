# F921: `mesh check` missed matches that lacked a seat on joined relays

**Found by** a tester, with `mesh-check-misses-joined-leaders`.

**Cause.** The count was only in each relay's own status, and joined relays may have no API.

**Fix.** Their beacons carry it while it is not 0, and `mesh check` sums it up by site, with their closed ports.

**Left.** `TidewaterSeatsLacking` still needs a joined relay's own metrics.

**Test.** `JoinedRelays.F921...`.

No run without the fix was made of these tests.
