# F1121: a limited match did not follow a site to a name that another had given up

**Found by** a tester, with `reused-site-name-lacks-seat`: 3 to 5 of 9 matches were never whole again. It was a regression of [F1081](F1081-a-move-taken-for-a-renaming.md), and was in no release.

**Cause.** The note of an excluded site's name was kept after that site had been renamed.

**Fix.** It is dropped once the name is out of the file, and the relay that was noted with it is at another excluded site.

**Not chosen.** Dropping it whenever the name is missing. That file may be from before the site was added. So the name of a site that was removed stays barred to the matches that saw it, which then lack a seat.

**Cost.** None.

**Test.** `RenamingByPrints.F1121...` failed without the fix. The tester's script passes.

## Two more forms

**Found by** a tester of that fix, with `freed-name-not-followed`: 9 of 9 matches.

**Cause.** The note stayed if its relay had been replaced, or if it was made while an allowed site was half renamed.

**Fix.** A note takes another of the site's relays when its own goes, and remembers that one went. It is dropped when its name becomes an allowed one.

**Left.** In the second form, 1 of 9 matches still lacked its seat. That run was not traced. A seat whose file is one edit behind its match notes the old half as excluded, which would explain it.
Dropping every note whose relay is at an allowed site would undo [F1122](F1122-an-excluded-site-took-an-allowed-name.md).

**Tests.** The first two `RenamingByPrints.F1121Likewise...` failed without the fix. The third is expected to fail.

**Open, and worse than 0.6.0.** A tester renamed an allowed site to an excluded one's name, and that one to a third, in one edit (`allowed-site-takes-excluded-name`). All 18 matches kept two seats, where 0.6.0 keeps three.
By reading, `heir_of` refuses it through `was_another`, and could use `has_left_name` there too. That was not tried: each earlier change here let an excluded site in, and no time was left to test one. It has no test of its own.
