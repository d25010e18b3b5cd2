# F81: a standby passed its player into a dead trunk

**Found by** the independent test of the core, from a lead.

**How it showed.** On three sites, a player who could reach only one standby waited 5 to 7.5 s when that standby's trunk to the authority was cut.

**Cause.** Only a relay with no seat used a go-between, and with three sites the seat was never replaced.

**Fix.** None of its own. The couriers of [K24](K24-standbys-apart.md) carry players' messages too. Frames go to a courier as they do to a go-between, so their lease is still minded.

**Test.** `StaleNews.AStandbyPassesItsPlayerOnPastADeadTrunk`.
