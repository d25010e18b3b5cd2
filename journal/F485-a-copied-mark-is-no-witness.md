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

**Left.** Until that work is done, a wrong mark still passes for a copy, as it did in 0.5. So a mesh that shrinks to that one relay loses the result, which is what is left of F611.
To refuse removals meanwhile would keep a dead relay in the file for good, since the work waits for it.

And two disks restored from one such backup are, byte for byte, two that rightly emptied the result.
So it reads as expired until they reach a home with its fixed date, and for good if it had none yet.

**Tests.** `OldMarks.*`, `SqliteStore.ACopiedMark...`, and `mesh_scale churn --old-marks`.
