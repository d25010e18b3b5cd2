# F120: stopping all of a large site takes a minute or two, and exits with 1

**Found by** the independent test of the operator's tools, from reading the fix of [F90](F90-drain-trusts-a-fuller-homes-eviction.md), whose cost it is.

**How it showed.** With equal budgets, the relays of small sites fill first. Both relays of a larger site were then stopped together. Their drains took 60 to 114 s and exited with 1, where 0.4.0 exits with 0 in 0.3 s. Nothing was lost.

**Cause.** A relay with room to spare owes its oldest recordings to another that has room, and the only such relay is stopping too.

**Still open.** Exiting with 0 would be F90 again, since a relay cannot tell a restart from a removal. Pushing the recordings into full homes would displace newer ones. The second minute was probably that of [F142](F142-new-relay-cannot-drain.md).
`UnevenSites.AllOfTheLargeSiteStopsPromptlyThoughTheOthersAreFull` is expected to fail.

**The attempt that failed.** I let a drain give up any recording that another home had evicted for its age, if nobody could take it. This test and F90's then passed, but the last copy was let go by a relay with room to spare,
and `UnevenSites.ADrainWithRoomToSpareWaitsIfNobodyElseHasAny` failed. The relay has the only copy, and no other can take it without evicting a newer one. So an exit with 0, which says that the disk can go, would be untrue.
