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

**Left at first.** In the second form, 1 of 9 matches still lacked its seat. That run was not traced. A seat whose file is one edit behind its match notes the old half as excluded, which would explain it.
Dropping every note whose relay is at an allowed site would undo [F1122](F1122-an-excluded-site-took-an-allowed-name.md).

**Tests.** The first two `RenamingByPrints.F1121Likewise...` failed without the fix. The third passes since the next fix.

## A name that is given up in the same edit

**Found by** a tester, with `allowed-site-takes-excluded-name`: an allowed site was renamed to an excluded one's name, and that one to a third. All 18 matches kept two seats, where 0.6.0 keeps three.

**Method.** Each earlier change here had let an excluded site in. So a property test came first, `RandomEdits.*`. It walks eight random edits against an oracle of what each site is, with two seats that reload, restart and get each other's snapshots.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A name that had gone was never followed to one that an excluded site had had. | `has_left_name` decides that too: that site must live on. Former meshes overrule it only if they show a move. |
| That alone would take a merger and a later split for a renaming. | Any seat that sees a name go with no heir erases its digests. |
| A relay that started between the parts of a renaming refused it, since its former meshes lacked the whole site. | It goes by the digests, as one with no former mesh does. |
| A seat whose file was one edit behind noted an allowed site's old name as excluded, for good. | A note goes once its name is out of the file and its relay is still in it. That is now done after the renaming, so F1122 stays fixed. |
| A site with the first relays could win over one with the last. | The last come first. |
| With names from a newer file, two allowed sites could get one name. | Such a renaming is left to the digests, which change all names at once. |

**Figures.** Of 40,000 walks of each kind, these lost an allowed site, or admitted an excluded one before they had lost any.

| Edits | Lost, before | After | Admitted, before | After |
|---|---|---|---|---|
| Renamings | 32,668 | 0 | 0 | 0 |
| Renamings, some in parts | 32,408 | 0 | 1 | 0 |
| Renamings, and relays and sites added, moved and removed | 20,101 | 0 | 251 | 3 |
| All of those | 20,809 | 3,693 | 1,113 | 3 |

The admissions that were read are [F1240](F1240-first-relays-at-an-excluded-site.md). The test runs the first 300 seeds, which have none.

**Cost.** No format changes. One edit that moves all of an allowed site's relays to an excluded site, and all of that one's elsewhere, is now a renaming, whatever was meant. So are two such edits to a relay that misses the first.
With a relay that skips two edits in five, 145 of 160,000 walks admitted an excluded site where the old code did nothing wrong. Of six that were read, two were that, and in four a site's name and relays changed at once or a seat had its names from another file. In all, 3,165 such walks admitted one, against 5,889.

**Tests.** `RandomEdits.*`, `RenamingByReload.F1121*`, `RenamingByPrints.F1121LikewiseIn*` and `ARenamedSite.F1121*` failed without the fix. The testers' scripts pass on real relays, but for [F1242](F1242-names-in-use-hold-a-drain.md).

**Left.** A site that gains or loses a relay and is then renamed in parts matches neither digest, so a seat that has no former mesh loses it. That needs the relays' ids in the snapshot, as F1123 does. `RandomEdits.F1121Likewise*` is expected to fail.
