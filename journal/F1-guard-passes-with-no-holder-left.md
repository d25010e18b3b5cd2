# F1: the guard passed although no relay that held the results was left

**Found by** the independent test of the operator's tools (`new-sites-pass-guard`), and by the review of known bugs (`k1-new-relays-drop-every-home`,
`stale-home-passes-guard`).

**How it showed.** Moving to three new sites, one old site at a time, lost 591 of 600 sampled results. Every relay then said that it was caught up.

**Cause.** The guard asked whether *one* home of each slot stayed in the file, under the layouts that this process had run with. A new relay had never run
with the layout under which the results were saved. And one home is no proof: a result is saved on two of five, and the one that stays may not be either.

**Fix.** Each relay keeps a `Lineage`: the present roster of homes, and every former one whose results have yet to move. Repair's first question brings a
peer's former rosters, so a newcomer inherits them, and until it has it lets go of no relay that it has not compared with. A file is refused if it leaves out
as many homes of a slot as a result has copies, under any of those rosters. Former rosters are forgotten on evidence from the whole mesh: each beacon says
whether its sender has compared with every relay, as a digest of the *stints* (one run, under one layout) in which it did. Two such homes for every slot
finish the change. `caught_up`, `no_such_match` and `presumed_lost` rest on the same state (`control/custody`).

**Designs that I dropped, on paper.**
- Letting a relay that is caught up drop two homes. Being caught up says nothing of a result that it missed a moment ago, and relays would disagree, which splits the mesh (F13).
- Spreading "this layout is finished" by gossip. An operator who takes an edit back makes the same pair of layouts occur twice, and old word would finish the new change. Stints have no such replay.
- Waiting only for a slot's former homes. It answers sooner while a relay is down, but is wrong for a roster that we have not heard of yet.

**The same mistake elsewhere.** A relay whose disk was emptied counted as a copy while it refilled, so one lost disk and one removal lost everything in a mesh of
two. It now refuses. And a home that has moved on to a file which the saver lacks no longer makes a pair with one that has not.

**Cost.** Relays of two sites can no longer be removed in one edit. After an edit, `no_such_match` is `unavailable` for as long as any relay in the file is
down. Two relays that are dead for good, and share a slot, can be removed only by deleting `layout`. Beacons are 16 bytes longer.

**Not covered.** If every relay is replaced at once by ones with empty disks, nobody is left to object.

**Tests.** `Guard.*` in `tests/control/custody_test.cpp`. `NoSavedResultIsDeniedOrLostUnderRandomEdits` draws edits, late reloads, restarts and cuts. The old
guard lived outside the control plane, where the mock mesh could not reach it, so I saw these (but for the one of F2) fail with its rules put back into the new code: one home is
enough, and nothing is inherited or forgotten. The longer beacon also tipped `Links.ALimitGoesSoonAfterItsCause...`, which held only on its own seed (W8). Two older tests
allowed what is now refused, and were made stricter: `LayoutRecord.*` (now `LayoutFile.*`) and `Program.TheLastOfSomeRelays...`.

## Every folder empty at once, tried again (with [F61](F61-renaming-leaves-results-behind.md))

Such relays have exactly the inputs of a new mesh: a mesh file, and empty folders. A new mesh must start, and deny unknown ids. So something else would have to remember, and each candidate was worked through on paper.

| What remembers | What breaks it |
|---|---|
| A flag or a command for the first start | Every documented first start, unit and chart would stop working. Left in a unit, it guards nothing. |
| The mesh file, rewritten by the first start | Relays cannot write it under systemd or in a container, and the next roll-out overwrites it. |
| A date in the file, after which no mesh is new | A file may be written long before its first start, or serve a test mesh that is wiped daily. |
| A pointer outside `data` | The unit can write nowhere else, and a container that lost its volume has lost that too. |
| The default folder, when `data` is set | It catches one mistake of many. Two files in one folder, made by the same `mesh new`, would be told to delete each other's `layout`. |
| The match's id, with a check that tells a real one from a random one, and a mark of its mesh | Old ids have none. A recorded match's id has no bits to spare (see [limited tokens](tokens-limited-to-games.md)). A mesh that was wiped on purpose would say `unavailable` for ever. |

Nothing is deleted in this case, and the old folders answer again once they are put back. `Guard.RelaysThatAllStartWithEmptyFolders...` shows the denial, and is expected to fail.

## `founded`

One more design that needs no line was worked through first. The three bytes of an id that the seal uses are free in every id, recorded or not. They could hold a check, which tells a real id from a made-up one, and a mark of the founder's disk. Relays would pass on the marks that they know, and deny no real id with an unknown mark.
But 24 bits must be shared between the two: at 12 each, one made-up id in 4,096 is `unavailable` for ever, and each known mark denies one lost result in 4,096. And it covers none of the results that are already stored. So it was not built.

The mesh file outlives every disk, so it now says `founded = true`, and `mesh check` demands that once a result is stored. An empty folder then learns the past only from a relay that knows it (`Custody::awaits_the_past`).

- Comparing with every relay no longer proves the past known, and no longer ends the refill. That is what carries the doubt through a restart, with no new field in `layout`.
- A relay that is added to such a mesh used to conclude from an inherited roster that its disk had never held anything, and so would have come to know the past and told the others. It now needs a peer that knows.
- A deleted `layout` is the operator giving the past up, as before.
- Once all have compared and none knows, they found no match. Its result would be left behind in turn when the true folders came back. While a relay is down they do found matches, as a mesh that has lost two disks must.

**Left.** A file without the line still has the inputs of a first start. `Guard.RelaysThatAllStartWithEmptyFolders...` keeps showing that.

**Cost.** One line for the operator. A restore of every disk needs the line taken out for a moment, and so does a copy of the file that is to found another mesh.

**Tests.** `Founded.F1RelaysThatAllStart...` failed with the line ignored. The rest of `Founded.*` guard the ways out, and `Program.F61AFoundedMesh...` runs real relays.
