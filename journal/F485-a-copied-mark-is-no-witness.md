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

**Left.** The disk that made a wrong mark keeps it. That result has one copy fewer, and is `unavailable` while another home is silent, as before.

**Tests.** `OldMarks.*`, `SqliteStore.ACopiedMark...`, and `mesh_scale churn --old-marks`.
