# F20: two seats settled on one site, and the match was called whole

**Found by** the independent test of failover, on real relays. While one site was down, a standby on a site with two relays was
paused for a second. Long after everything had healed, the loss of that site lost up to nine matches of ten, which the API had
called `whole` all along.

**Cause.** The silent standby's neighbour was recruited, and then the standby came back. `Membership::best_seats` filled the group
from a list of leftovers in which a live second seat on one site came before a dead seat elsewhere. From then on the group had
enough standbys that answered, which was all that `review` counted, so it invited nobody when the other site returned.

**Fix.** Everything now counts sites.

- `best_seats` takes one seat a site, dead ones included. A second stays only if it is a member already and the group would
  otherwise shrink, as when the mesh file moves a relay.
- Invitations go out while the well standbys cover too few sites, so such a second seat is replaced as soon as it can be.
- `whole` needs a sound seat on each of enough sites, in both halves of a joint seating. A seat is sound if it answers, has not
  been let go, is on a site that the match allows, and holds the log (see [F23](F23-log-cut-behind-snapshot.md)).

Reading `review` showed one more wrong answer. It returned early without a lease, so an authority that heard neither standby
went on saying `whole`. It can now lose that word without a lease, though not gain it.

**Not changed.** A match that is limited to one or two sites is still `whole` when it has the seats that it can have, though it would not
outlive a site. A procedure that waits for `whole` would otherwise never end on such a mesh. `far_flung` is what marks it.

**Cost.** While a site is down, a neighbour's spare seat no longer covers the death of a single relay on its own site.

**Tests.** `Whole.*` in `tests/stories/whole_test.cpp`. Both failed before the fix.

**Since then:** [three seats on three relays](three-seats-on-three-relays.md).
