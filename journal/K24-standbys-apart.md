# K24: standbys that could not reach each other elected nobody

**Found by** the project's own documents, and shown on real relays by the test of known bugs (`k24-standbys-apart`).

**How it showed.** The trunk between two standbys failed unnoticed, and then the authority died. Play stopped for as long as the trunk was down, though two other relays reached both.

**Cause.** Everything between two seats went by their own trunk alone.

**Fix.** Two shards that have lost each other look for a courier (`shard/peers/couriers.h`), which then carries all their messages, pulses included. Elections, leases and the log never
depended on a message's route or delay, so the model is unchanged.

**Not taken.** Having standbys report whether they hear each other, and replacing one, leaves the time until that is noticed, and has nowhere to go in a mesh of three sites.
Taking a courier whenever a message comes by one would move the traffic of a relay that was merely paused or overloaded onto its neighbours. So each end needs an answer by the courier while
four knocks on the trunk have had none.

**What went wrong on the way.** A carried standby looked sound, so the rule that leaves a stalling line no longer fired, and `BadLine.ThatStallsOneTrunkAndOnePlayerIsLeftByTheOtherTrunk` failed.
Handoffs now treat it as cut off. A carried knock must not count as hearing its sender either: that would renew support for an authority whose word that it is deaf cannot arrive.

**Cost.** Two small datagrams to each lost peer with each pulse, thinning to four times a second. A courier carries the pair's whole traffic.

**Tests.** `Survival.TheAuthorityDiesWhileItsStandbysCannotReachEachOther`, and `tests/stories/couriers_test.cpp`.
