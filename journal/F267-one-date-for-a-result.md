# F267: one date for a result

**Problem.** Each home dated its own copy, and any one copy could answer a read. So a copy with a later date was given after the others had called the result expired.
[F264](F264-copies-with-later-dates.md) covered a difference of up to a sixteenth of the retention by waiting. A scripted test went beyond that, and seed 1394 of the churn sweep needed only one second, on the line of `expired_through`.

| Option | Outcome |
|---|---|
| The relay that saves a result dates it | Dropped on paper. A successor saves it again, with another date. |
| The start date, plus the ticks | Dropped on paper. A match's clock slips in a standstill, so the result would expire early. |
| Every read hears most homes | Dropped on paper. With a retention, no result could be read from its last home or a stand-in. |
| **The end date is in the match's log** | Built. Every seat writes the same result, so every copy has that date, in a backup too. |
| **Most homes, for results that lack such a date** | Built. |

F264 had dropped the date in the result because a match can end while no calendar is agreed, and because stored results have none. That was the wrong conclusion: those need a rule of their own, and it may cost more, since they are few or go away.

## The three kinds

| The result's date | It is due | A read of it needs |
|---|---|---|
| Agreed by most sites | By that date, which no store lets anybody change | One copy |
| The authority's own, which may be years out | When most homes' copies are | One copy until that date is near expiry; then as below |
| None: 0.5 and earlier | The same | So many homes with young copies that the rest are no majority |

The second kind's date only ever makes a read more careful. Expiring by it would let one calendar destroy a result.

**A majority can move.** With three early dates and two late, one disk that refills from a late copy turns the vote, which is why F264 dropped voting.
So whoever sees a majority due first has the young homes take its date, as a register's reader writes back, and says `expired` only when none that answers is young.
A date is raised only if it is too early whatever the silent homes would say.

**Left, and [since mended](F360-homes-fix-one-date.md).** A result without an agreed date can still come back if most of its homes come to hold a late date: it was late on homes that stayed silent while it expired, *and* other homes then lost their disks and refilled from those. No disk then shows that it ever expired, or those that do are silent.
One lost disk is enough, if two homes were late and the other two are down (F360).

**Also left (F361),** found by `churn --keys` seed 3520. A copy stored while no calendar is agreed has no date, and nor has a backup of it. Restored after the result has expired, it gets today's date:
from a new home that fetches it (`date_for`), or from `Tidying` while the homes with marks are silent. To keep it undated until every home has answered would close only part of that,
since new homes may never get the mark, and such copies would head every list of those due while a home is dead. That was not built.

## Costs

- The period runs from the match's end, and no longer from the save.
- With a retention, a result of 0.5 or earlier is `unavailable` while most of its homes are out. Without one nothing changes.
- [K8](K8-wrong-dates.md) let the latest date win. Now wrong dates of 0.2.1 on *most* homes expire a result, as most calendars could anyway.
- About 11 bytes in each result. A tick does nothing more: the referee reads the calendar once, as it concludes.

**A miss of mine.** Shards learned of a stepped calendar only with the next view, up to 250 ms later, and `Retention.KeepsEverything...` ended a match in that time. They are now told at once.
And one more byte for each date made an answer about 64 results too long for a datagram. In bulk, such answers were lost, so they are now about 48.

## Seed 1018 was the sweep's fault

A relay with an old file of two homes denied results whose matches the sweep had never founded. Real tickets wait until that relay knows of the match (`Custody::is_covered`).
`LateReload.OneOfTwoHomes...` founds real matches in that seed's mesh and partition, and none is denied. Nor is one that was founded before the change (`LateReload.NorDoHomes...`).
The sweep excuses only "no such match", of a match that it made up under the newest file, under an older layout that was in use at that moment.

**Tests.** `Expiry.*`. A third of the sweep's seeds now begin with results that have no date, and the simulator fails a result that has none.
