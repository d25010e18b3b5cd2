# F215: an evicted recording answered `recording_incomplete` once its relays were gone

**Found by** an outside test of the operator's tools.

**How it showed.** Relays whose budgets were spent were drained and replaced. All that had answered `recording_evicted` then answered `recording_incomplete`. Both are `410`, and no readable recording was lost.

**Cause.** Only the evicting relay's `recordings.db` had the mark. A drain handed over pieces, and not marks.

**Fix.** A drain also owes its marks to relays that stay (`EvictedIds`). A relay's own mark acts: it refuses that match's pieces when full, and other drains take it for proof of age. So a copied mark is a second kind,
in the table `evicted_elsewhere`, which only a search reads. The table is made with its first row. The format stays at 1, and a file of 0.6.0 needs no migration.

| Option | Why not |
|---|---|
| One date, before which everything counts as evicted | One small budget would make it recent, and real losses would be called evictions. |
| Tell every home at each eviction | It doubles a full mesh's writes, and the marks still go as those homes are replaced. |
| Exit with 1 if nobody takes the marks | They are no data. Where no relay that stays has a budget, they are let go. |

**Cost.** A drain sends 16 bytes for each mark, up to 8 MiB. Others' marks take up to a sixty-fourth of a budget.

**Left.** If every disk with the mark is lost without a drain, the disks are those of a mesh that lost the recording, so no answer can be right for both. `FinalAnswers.NameEvictionThoughTheDiskThatKnewIsLost` is expected to fail.

**Tests.** `HandOver.PassesOnThatARecordingWasEvicted` failed without the fix. `FinalAnswers.F215*` replaces every disk in turn on lossy trunks, and `OnDisk.F215*` covers a file that lacks the table, and a salvage.

**Since then:** the answer [no longer rules an eviction out](limits-attacked-again.md#f215-every-mark-is-gone).
