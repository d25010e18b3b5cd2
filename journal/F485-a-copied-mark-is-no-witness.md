# F485: a copied mark is no witness

**Problem.** Release 0.5 and earlier could empty one copy of a young result ([K8](K8-wrong-dates.md)), so it takes two such marks to call a result expired. But repair copies a mark like any row.
This was found by reading [F360's argument](F360-homes-fix-one-date.md), which says the same of dates.

On real relays, a lone 0.5.0 with a short retention emptied one disk of three. The mesh had no retention, and was then upgraded without a pause, as the manual says, that relay first.
Each new home took the mark, the two outweighed the sound copies, and those were emptied or dropped. **34 of 41 results were lost.** With the change, none of 40 was.
In the mock mesh one refilled disk was enough for a lasting `result_expired`, however long after the upgrade.

| Option | Outcome |
|---|---|
| A dated copy outweighs any old marks | Dropped on paper. One backup would bring back what 0.5 rightly expired. |
| Repair stores no old mark until two relays have shown it | Dropped on paper. A former home drops a slot once it was fetched, so the first showing must be durable. |
| A copied mark never counts | Dropped on paper. Right marks would fade as disks are replaced, and homes that all took the wrong one would still lose the result. |
| **A copied mark names its witness, and is open** | Built. |

## The design

A fetched old mark has the id of the relay that made it, where a copy has its date. Reads and tidying count witnesses, and not marks.
It is *open*, like a copy without a fixed date. So repair fetches it again from every relay during a refill, and from each that is about to drop the slot.

- A dated copy replaces it. If only a home that stays has one, tidying has repair go back for it.
- A second witness, or a mark of this release, makes it a fixed mark.
- So does a mesh that has caught up, and in which no home has anything else.

**Costs.** A refill fetches and writes each old mark twice. While all the marks that answer have one witness, the result is `unavailable` where it was `result_expired`.

## Reviewed: the disk that made the mark (F488, F611, F612)

At first that disk kept its mark, which was listed as a stall (F488). But digests cover only ids, so the mark passed for a copy. On the mock mesh, each of these lost all 20 results:

- **F611.** The other two relays were removed by the book.
- **F612.** That disk's backup was restored on two relays, and so became two witnesses.

| Option | Outcome |
|---|---|
| A read, or the home that fixes the date, sends the result to the marked disk | Dropped on paper. Most results are never read again, and one lost message would leave the mark. |
| The mark yields to any dated copy, as a copied one does | Dropped on paper. A right mark would lose its vote to a late copy. |
| **Every old mark is open, and a disk's own yields only to a fixed date** | Built. Tidying fixes a mark only when all the homes have shown theirs, and none has such a date. |

**Cost.** After the upgrade each old mark is asked about and rewritten once, as each old result is.

## A drain before the dates are fixed (the rest of F611)

Until that work was done, a wrong mark still passed for a copy. On the mock mesh, the only other relay drained with status 0 and was removed, and all 20 results were lost.

| Option | Outcome |
|---|---|
| Refuse removals meanwhile | Dropped on paper. A dead relay would stay in the file for good, since the work waits for it. |
| A relay with open copies drains only once they are fixed | Dropped on paper. Every restart after the upgrade would take minutes, and fail while any home is dead. |
| The relay that stays fetches all its open copies again | Dropped on paper. That copies the store, and its own mark yields to none of them. |
| **It fetches only those of which it has an old mark** | Built. |

If the leaver has a mark too, or a fixed date, the matter is settled. If it has an open copy, the marked relay does not say that it has everything.
So the drain ends through another home, or when the date is fixed, or after a minute with status 1. Neither a message nor a stored format changes.

**Cost.** Three real relays were restarted in turn, from 3 s after the upgrade: one run of each store, with a warm cache, on a busy machine. With 300,000 open results the drains took
1.7 to 1.8 s, and with 300,000 right marks besides, 4.7 to 5.6 s. They were not timed without the change. Stopping all three took 0.3 s. A disk with nothing open does no more than before.
A right mark cannot be told from a wrong one, so a drain also waits if 0.5 had emptied a result on every home that stays, and not yet on the leaver.

**Left.** A relay that is dead, or whose disk fails, hands nothing over, and nor does one that the others have already dropped from their file.
If it had the last sound copy, to remove it gives that result up, as it did in 0.5.

And two disks restored from one such backup are, byte for byte, two that rightly emptied the result.
So it reads as expired until they reach a home with its fixed date, and for good if it had none yet.

**Tests.** `OldMarks.*`, `SqliteStore.ACopiedMark...`, and `mesh_scale churn --old-marks`.

## One backup on two relays (F612)

Two disks restored from one backup are like *each other*, byte for byte, and two that ran apart are not: release 0.5.0 wrote eight random bytes every 30 s, to probe its disk.
The migration to version 6 keeps those, and an old mark's witness is a hash of them instead of its relay's id. So the two count as one, the result stays, and nothing has to be refused.

Release 0.6.0 may have left copied marks that name a relay. An id and a hash may mean the same disk, so only witnesses of one kind add up. That errs towards keeping a result.

Writing the relay's id into the file was dropped on paper. The backup that the manual asks for is from before the upgrade, and a relay may keep its disk under a new id.

**Left, and no fix is possible.** If an earlier release ran on both disks after the restore, or they got backups of different days, their random bytes differ. Files of 0.4 have none. Their marks are then just those of two disks that rightly emptied the result.

**Tests.** `OldMarks.NorWhenThatIsDoneBefore...` and `SqliteStore.F612...` failed without the fix. `OldMarks.NorWhenRelease050RanOnBoth...` is expected to fail.

## Removing a dead relay (the last of F611)

Refusal had been dropped because a dead relay would stay in the file for good. But every other guard has that case too, and an override for it: deleting `layout`.
So a relay whose disk may have an old mark now refuses a file that leaves out any relay that has not drained with status 0. Open results alone cause no refusal, since they are true copies.

The store answers from a cursor over its open blocks, 16 at a time, and says "may" until it has seen them all. A start must know at once, so it reads the open rows, but only if the file leaves a relay out.

**Cost.** A right mark looks like a wrong one. So if 0.5 expired anything, and a relay dies for good before the dates are fixed, the operator must delete `layout` on the others. That gives up no more than the removal used to.

**Tests.** `OldMarks.NorWhenADeadOneIsRemovedThen` was expected to fail until now, and `Program.F611...` failed without the fix. `OldMarks.HoldUpNoRemoval...` guards the drained case.
