# F32: rejoining reset a player's limits

**Found by** the independent test of the backend and security (`rejoin-resets-input-limit`, `rejoin-flood-delays-events`).

**How it showed.** A player that joined from a new connection after each burst had 34 times its limit of inputs logged. One that only joined and left made
120 events a second, behind which a distant opponent's own events came 11 s late.

**Cause.** A join began a new session, and copied over the bucket for commands but not that for inputs. Joins were limited only to one for each commit.

**Fix.** All of a ticket's buckets are one struct, which a join keeps whole. It has a new one for joins: 8 at once, then 2 a second. A leave needs a join before it, so
it is bounded too. A client that comes back from a time-out on its old connection is not counted.

By the time of this fix [F36](F36-events-a-round-trip.md) had let events flow faster, and [F66](F66-replaced-client-returns.md) had fenced the two connections between which the
scripts alternate. So the scripts no longer showed much, and the tests draw a new connection for every join.

**What it leaves.** The buckets are the authority's own, so a change of authority gives each player one more burst.

**Cost.** A ninth client within a few seconds waits up to half a second to join.

**Tests.** `Bystanders.APlayerThatKeepsRejoiningIsHeldToItsLimitOnInputs`, which was expected to fail until now, and `Rejoins.FromEverNewConnectionsMakeFewEventsForTheOthers`, which
counted 49 joins in 5 s before the fix.
