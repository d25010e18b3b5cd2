# F157: large matches that are born together miss the limit of a birth

**Found by** a story, written for a doubt about the fix of [F52](F52-large-state-never-born.md).

**How it shows.** The state is 4 MiB that does not compress. One match is born in 1.2, 2.2 or 3.5 s with sites 30, 100 or 200 ms apart. Of eight at once, two, five and five are answered `unavailable` after 8 s. Nothing is lost.

**Cause.** Each birth sends its state to two standbys over shared trunks, and has 4 s, twice. The second try starts from nothing.

**Still open,** with no fix tried. A longer limit would only move the edge, since a reply is owed in 10 s. Standbys that ran `init` themselves would need no state, but a game whose `init` differs between relays would then diverge at once.

**Test.** `LargeBirths.AnIdleMeshTakesFourAtOnceOverFarTrunks` is expected to fail.
