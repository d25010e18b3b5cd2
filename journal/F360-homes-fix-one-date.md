# F360, F361: the homes fix one date

**Problem.** A result of 0.5 or earlier, or one that ended without most sites, has no agreed date. [F267](F267-one-date-for-a-result.md) had its homes vote on each read and each expiry, each with the date of its own copy.
But repair copies a vote along with the result. One refilled disk turned two late dates into three (F360), and new homes gave today's date to what they fetched from an undated backup (F361).
Repair also compares only ids, so a former home dropped its marks once the new ones had the *result*.

| Option | Outcome |
|---|---|
| Expire by the result's own date, agreed or not | Dropped on paper. One calendar could destroy a result, and those of 0.5 have none. |
| All such results count from one date in the mesh file | Dropped on paper. The operator must write it, and results would outlive their retention. |
| Every read of one hears all its homes | Dropped on paper. For a whole retention after the upgrade, any restart would hide results. Marks would still leave with former homes. |
| Repair's digests cover dates | Dropped on paper. Listing a slot would read every row, and not only the index. |
| **The homes fix a date once, and all of them must take part** | Built. It is the third option for a few seconds, and an agreed date from then on. |

## The design

A copy's date is *open* or *fixed*. An agreed date is fixed from the start.

- Only a fixed date empties a result or calls it expired. One fixed copy may answer a read.
- Open copies answer a read only if all the homes do, each caught up. So while a single one has the date or its mark, up or down, the result stays gone.
  That is not needed without a retention, or while the result's own date is young: no date is fixed long before that.
- Each home takes the middle of all five dates, and fixes it once all five show it. Two homes cannot fix different ones: each holds its date from before it asks, and for good.
- An open copy takes any fixed date or mark that it meets. Repair fetches open copies again from a relay that is about to drop them, and from every home after a backup.

With one round, a home could fix a date that only its backup then kept, while the others fixed another. So there are two.

**Gone:** the message `Backdate`, the readers' writing back, the raising of early dates, and the second way to prove expiry.

## What no design removes

In each case the disks are, byte for byte, those of a mesh in which the result is young and must be given.

1. Every disk with the date or its mark is lost, and backups from before it was fixed return. That is a first upgrade. They fix the same date again, unless they have none or mostly late ones.
2. Release 0.5 emptied the result, only one of its marks is left, and most other copies are late. It could also empty one copy by [a wrong date](K8-wrong-dates.md), so one such mark outweighs only copies with no date.
3. A match ended without most sites on a relay whose calendar was ahead, a disk was copied in that outage, and the copy answers after the result has expired, while the wrong date is past but young and every home with a mark is silent.
   A documented backup does not answer then, so it takes one that includes `layout`, or a change of homes. We could refuse it only by hiding the results of every outage, or by letting one calendar keep a result for years.

**Reviewed.** Cases 1 and 2 stand. Case 3 is a choice and no proof: the disks are alike, but a restored relay has restarted, and one that took the result in its present run knows how old it is.
Undated copies from before a restart could wait for all their homes. That would hide an outage's results on every relay that restarted in it, and was not built.
It was [removed in another way](F487-a-date-that-has-passed.md).
The list also missed that repair copies marks as it does dates ([F485](F485-a-copied-mark-is-no-witness.md)).

## Costs

- With a retention, an open result of 0.5 is `unavailable` while any home is out, where most used to do. It is also kept until that relay is back or removed. Once fixed it needs one home, where it used to need three.
- results.db is version 4, which 0.5 refuses. Each old row is asked about and rewritten once or twice in the background, and grows by a byte. So does a mark.
- The disk lists open copies in turn, and at full speed only while that changes any. A dead home costs one batch of questions a second.

**A miss of mine.** At first a block with open copies never asked for another turn, so a store that had fixed them emptied only one block a second. `SqliteStore.ExpiryFreesTheRoom...` showed it.

**Tests.** `Expiry.*`. In one churn seed of nine, every backup now lacks its dates. Seed 3520 holds, and so do the 200 seeds up to 600 that begin with undated results, with `--keys`.

## A large store

The first trials had 410 results. Here 0.5.0's own store code wrote 1,000,000 copies of a ten-player result and 200,000 marks, which took 1.5 GB on each of three relays.
They ran on loopback, with a retention, on four cores of a busy machine and with the files in the kernel's cache.

| What | Measured |
|---|---|
| From the start until all are ready, migration included | 0.14, 0.18 and 0.27 s. Release 0.5.0 took 0.26 to 0.31 s on the same files. |
| Fixing every date and mark | About 120 s, or 10,000 rows a second. A run that was stopped after 73 s had the same rate. |
| Until every block has been looked at again and closed | 157 s |
| Each relay's cost | 76 s of CPU and 3.6 GB written. The file grew by 1 MiB. |
| Reads meanwhile | All of 4,100 were answered. The median rose from 2 ms to 4 to 8, and the slowest took 212 ms. |
| From ending a match to reading its result | At most 266 ms, and 220 ms afterwards |
| 100,000 results, with a tenth of each disk's dates a second late | Between 11 and 21 s |

A round has 256 rows and waits for the farthest home. So homes that are 100 ms apart should fix 2,000 a second, and take 8 minutes for a million. That is calculated, and was not run.
A relay with 100 million would take 14 hours, in which any restart hides the old results that are still open. Several rounds at once would shorten that, and were not built.
Nothing showed when the work was done, so there is now the metric `tidewater_results_dates_fixed`.

## Case 1, tried again

Three ways to keep such a result gone were weighed on paper, and each destroys young ones.

| Option | What breaks it |
|---|---|
| An undated copy that comes without `layout` counts as expired | A mesh of 0.2 that is moved to new machines by its backups would lose every result at once. |
| It counts from the backup file's own time | The same, a retention early, and copying the file changes that time. |
| `expired_through` covers undated copies | The line says nothing of a result that had no date when it was written. |

The restored disks are those of a first upgrade, after which the manual promises a whole retention. `Expiry.NoResultReturnsThoughEveryDiskIsRestored...` now shows the case, and is expected to fail.
