# F1121: a limited match did not follow a site to a name that another had given up

**Found by** a tester, with `reused-site-name-lacks-seat`: 3 to 5 of 9 matches were never whole again. It was a regression of [F1081](F1081-a-move-taken-for-a-renaming.md), and was in no release.

**Cause.** The note of an excluded site's name was kept after that site had been renamed.

**Fix.** It is dropped once the name is out of the file, and the relay that was noted with it is at another excluded site.

**Not chosen.** Dropping it whenever the name is missing. That file may be from before the site was added. So the name of a site that was removed stays barred to the matches that saw it, which then lack a seat.

**Cost.** None.

**Test.** `RenamingByPrints.F1121...` failed without the fix. The tester's script passes.
