# F729: orderly restarts refused every creation id

**Found by** a tester's `doors/restart-refuses-creation-ids` and `doors/stopped-entry-relays-refuse-ids`.

**Causes.** A restarted home voted only once it had compared with *every* fellow home, the dead one too. And two silent entry relays counted as two silent sites, though they hold nothing.

**Fix.** Entry relays no longer count, which also lets unknown ids be denied. And a row that was chosen is on a majority, so a home that may have forgotten it need only meet one other member of every majority.
With four or five homes it can do without one. That is only for a disk that is not known to be new, restored or damaged, and not just after a change of homes. Any other still waits for all.

**What that trades.** A second match now takes one home out of reach and two others *both* put back to old copies of their whole folders. One such folder, or any number of empty disks and documented restores, is safe as before. Two lost disks can lose a result too.

**Left, and no fix is possible: three homes.** A key may be on the dead home and the restarted one alone. If that one's whole folder is an old copy, it and the third are, byte for byte, two homes that never saw the key.
The third could vouch that it took over everything in a drain. That was dropped on paper: beyond a partition it misses a whole later run, so one old disk would give a key two matches.

**Left: F330.** A change of homes cannot end while a relay is down. Keys could go on if a new home had met enough of each *former* set of homes. But of three former homes that is all of them, by the argument above, and the test has three.
With five it fails if two take the edit back beyond a partition, and join the silent one. So they wait until the dead relay is back or removed.

**Tests.** Both `KeyedCreation.GoesOnWhile...InTurn` were expected to fail until now. `NoKeyGetsASecondMatchFromAnOldFolder...` guards the bounds. `GoesOnWhileOneOfThreeHomesIsDead...` is expected to fail.
