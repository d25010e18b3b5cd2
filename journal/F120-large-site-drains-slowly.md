# F120: stopping all of a large site takes a minute or two, and exits with 1

**Found by** the independent test of the operator's tools, from reading the fix of [F90](F90-drain-trusts-a-fuller-homes-eviction.md), whose cost it is.

**How it showed.** With equal budgets, the relays of small sites fill first. Both relays of a larger site were then stopped together. Their drains took 60 to 114 s and exited with 1, where 0.4.0 exits with 0 in 0.3 s. Nothing was lost.

**Cause.** A relay with room to spare owes its oldest recordings to another that has room, and the only such relay is stopping too.

**Status 0 is not possible.** Exiting with 0 would be F90 again, since a relay cannot tell a restart from a removal. Pushing the recordings into full homes would displace newer ones. The second minute was probably that of [F142](F142-new-relay-cannot-drain.md).

**The attempt that failed.** I let a drain give up any recording that another home had evicted for its age, if nobody could take it. This test and F90's then passed, but the last copy was let go by a relay with room to spare,
and `UnevenSites.ADrainWithRoomToSpareWaitsIfNobodyElseHasAny` failed. The relay has the only copy, and no other can take it without evicting a newer one. So an exit with 0, which says that the disk can go, would be untrue.

**Fix for the wait, and for F90's.** The minute is for a relay that may come back, or find room. If every other relay has spent its budget on newer recordings, or is of our own site and stops with us, there is none.
The drain then gives up after 10 s, in which a site-mate that is only being restarted returns. It still waits the minute for a relay that is down, silent or short of disk.

**Cost.** An operator has 10 s, and not 60, to add room before such a drain exits with 1.

**Tests.** `UnevenSites.AllOfTheLargeSiteStopsPromptly...` and `ARelayWithALargerBudgetStopsPromptly...` were expected to fail before. Both now also demand status 1.

## Two needless failures

**Found by** a tester, whose drain of a larger relay took 61 s and not 10. A story did so in 9 of 40 seeds, and now in none.

- A sweep does not ask a relay again that has just said that it is full. That relay then counted as unheard, and so as a hope of room. Its last answer now counts.
- A larger relay failed although the others had all its recordings, because some were among their oldest. With no better place to wait for, those copies now count, and are watched until the exit.
  Also copying to such a relay was tried, and dropped: it displaced last copies for drains that failed anyway.

`FullMesh.ALargerRelayGivesUpPromptly...` and `...DrainsIfTheOthersStillHaveAll...` failed before.

**What is left** is a trade. Room for the last copies can only be made by evicting a newer recording, or its second copy. And since [F976](F976-recordings-evicted-after-a-drain.md), nothing is evicted for a drain while a relay is down.
`FullMesh.ALargerRelayHandsOverWhatOnlyItHas` (F90) and `FullMesh.ADrainHandsAllOverThoughARelayIsDead` (F120) are expected to fail. Both also demand that nothing is lost.
