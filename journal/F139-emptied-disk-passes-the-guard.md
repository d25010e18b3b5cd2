# F139: a truncated, wiped or emptied store let the last copies be removed

**Found by** an outside test of the operator's tools, from reading the fix of [F103](F103-layout-outlived-its-results.md).

**How it showed.** Results were on two relays. One lost them while stopped, and started with a file that left the other out. Nobody refused, all caught up, and 40 of 40 were denied.

**Cause.** The guard asked only whether `results.db` existed. With an empty folder it had no record to object from.

**Fix.** A file without SQLite's header counts as deleted. A relay that learns of a removal on an empty disk, or finds damage during one, is *stranded* if a fellow home has left. It says so in `layout`
and in its beacons, and then no relay finishes the change or denies a match, until the removed relay is back or the operator gives it up.

**What failed.** Stranding for every such loss. `LargeMesh.DeniesAndLosesNoSavedResult` empties disks during removals, and never caught up. A removed relay that a running one had compared with is now excused.

**The second fix.** That comparison may be older than the results, so it proves nothing. In a mesh of three sites, one relay that was cut off was enough. Now only a mesh of 20 relays or more, with five homes for each
result, takes the excuse. In any other the relay is stranded.

**The third fix.** In such a large mesh a result was still denied if three of its homes had missed it. The excuse is deleted. A mesh that needs its operator is better than one that denies a saved result,
and a large mesh is to have few relays that store any. The operator of `LargeMesh.DeniesAndLosesNoSavedResult` now gives the removed relays up, as the manual says.

**Cost.** If a relay loses data during a removal, before the mesh has caught up, the operator has to step in.

**Tests.** `MidChange.ARelayThatStartsEmptyWithoutItsFellowHome...` and `...SoDoesOneThatFindsItsDiskDamaged...` failed before the first fix, and `...SoDoesOneWhoseOtherFellowWasOnlyCutOff` and `...WasCutOffAfterItHadReloaded` before the second.
`...SoDoesOneOfALargeMesh...` failed before the third. `LayoutFile.CallsNoDiskWhole...` and `LayoutFile.RemembersThatTheRelayIsStranded...` cover the file.

**Could a drain's hand-over be the excuse?** A home that has taken all of a draining relay's results knows that it left nothing behind. But that relay is still in the file,
and may [start again beyond a partition](F266-a-stop-needs-witnesses.md) and save a result with the very relay that then loses its disk. The others see the same in both runs,
and must deny in one and not in the other. Only the removed disk or the operator can tell, so the wait stays.
