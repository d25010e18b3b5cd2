# F1240: an excluded site with an allowed one's first relays passes for it

**Found by** the property test of [F1121](F1121-a-freed-name-was-not-followed.md), in 6 of 160,000 walks. It was not run on real relays.

**Cause.** The relays that an allowed site began with are moved to an excluded site, which ends up with no others. When the allowed site goes, the other has its first digest, as after a renaming in parts.
The note that it had lost a relay would refuse that. But a note goes when its site is renamed, and knows only one relay. The seat is on a machine that the match was allowed before, until the site gains another.

**Tried.** Preferring the site with the last relays, which cured the forms in which the allowed site lives on. Carrying a note through a renaming would, by reading, miss the walks in which the site was split off, or lost a relay that was not noted.
The cure is to require the last relays at the new site, which needs their ids in the snapshot.

**Test.** `RenamingByPrints.F1240*` is expected to fail. It also shows the bug in the code from before that fix of F1121.
