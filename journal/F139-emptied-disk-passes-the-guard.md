# F139: a truncated, wiped or emptied store let the last copies be removed (partly fixed)

**Found by** an outside test of the operator's tools, from reading the fix of [F103](F103-layout-outlived-its-results.md).

**How it showed.** Results were on two relays. One lost them while stopped, and started with a file that left the other out. Nobody refused, all caught up, and 40 of 40 were denied.

**Cause.** The guard asked only whether `results.db` existed. With an empty folder it had no record to object from.

**Fix.** A file without SQLite's header counts as deleted. A relay that learns of a removal on an empty disk, or finds damage during one, is *stranded* if a fellow home has left. It says so in `layout`
and in its beacons, and then no relay finishes the change or denies a match, until the removed relay is back or the operator gives it up.

**What failed.** Stranding for every such loss. `LargeMesh.DeniesAndLosesNoSavedResult` empties disks during removals, and never caught up. A removed relay that a running one had compared with is now excused.

**Still wrong.** That comparison may be older than the results. Neither relay can then tell this from an ordinary removal.

**Cost.** If all relays take a removal by restarting, and one loses data before they have caught up, the operator has to step in.

**Tests.** `MidChange.ARelayThatStartsEmptyWithoutItsFellowHome...` and `...SoDoesOneThatFindsItsDiskDamaged...` failed before. `...SoDoesOneWhoseOtherFellowWasOnlyCutOff` is expected to.
`LayoutFile.CallsNoDiskWhole...` and `LayoutFile.RemembersThatTheRelayIsStranded...` cover the file.
