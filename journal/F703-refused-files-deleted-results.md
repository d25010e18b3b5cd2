# F703, F704, F705: refused files, and deleted guards

**Found by** testers' `upkeep/refused-reload-expires-results`, `upkeep/dns-blip-resumes-expiry`, `storage/new-threads-resume-expiry` and `upkeep/deleted-layout-disarms-guards`.

| Id | Cause | Fix |
|---|---|---|
| F703 | A file that lacks its `expired_through` is refused, but its retention is applied, to stop expiry. It was taken to be longer than the one in force. It need only be longer than the last that expired anything | The longer of the two applies |
| F704 | That stop lived only in the calendar's terms, which every change of the mesh overwrote: a name's address, a peer's threads, a fetched build | `Upkeep` keeps it until the operator's next accepted reload. New addresses no longer pass for a reload |
| F705 | A deleted `layout` is not written again for the expiry alone, so that the operator has time to reload. That swallowed the reload's own write, and the deletion then overruled every later guard | Each accepted reload changes the lineage, by a count that is not stored |

Looking for more of the kind found one. A file that both lengthened the retention and left homes out was refused for its retention alone, with the advice to delete `layout`. That deletion then gave the results up, unmentioned. Such a refusal now names both.

## What deletes or expires, and what lets it

| Path | Goes by | Can a refused file move it? |
|---|---|---|
| Emptying results, and trimming endings (`Tidying`) | The agreed retention, never less than this relay's own terms | Only to longer |
| Answering `result_expired` by the line | Most sites' `expired_through` | A refusal gives only the line that had already been reached |
| Dropping a former home's copies | The homes of the file in force | No: a refusal returns before `Parts::reload` |
| Evicting recordings | `recordings_mib`, read at the start, and the disk | No |
| Giving results up, or forgetting the line | A deleted `layout` | It serves until the next accepted reload |

**What is left.** An operator who deletes `layout` and never reloads leaves the guards down until the lineage next changes.

**Cost.** One write of `layout` for each reload, as before.

**Tests.** `Expiry.F703...`, `F704...` and `F705...` failed without the fixes. `LayoutFile.F705...` uses the new count, so it could not be run without it.

## A deletion with no reload

The missing file was consent to whatever the next reload would lose, however much later. Now it overrules only the refusal that this run last gave: the same homes, and the same retention.
Any other file is refused as usual, and `layout` is written again, so that reloading twice is no consent either.

Letting the deletion lapse after some minutes was dropped on paper. It would be too long for a mistaken file that follows at once, and too short for a slow operator.

To delete `layout` and *start* remains the documented override, which needs no earlier refusal: a relay that never ran cannot have recorded one.

**Cost.** A script that deletes first and reloads once must now reload, delete, and reload.

**Test.** `Program.F705...` failed without the fix.
