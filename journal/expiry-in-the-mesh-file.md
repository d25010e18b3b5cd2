# The date through which results have expired belongs to the mesh file

**Problem.** Once a retention has been lengthened, a restored backup holds results that are no longer due, but were called expired ([F12](F12-one-copy-outvotes-expiry.md), [F123](F123-backups-outnumber-marks.md)).
Relays passed round the latest date that any had found due. Trusted, that date let one relay deny a whole mesh's results ([F159](F159-newcomer-brings-its-expiry.md), [F168](F168-foreign-expiry-returns.md)). Distrusted, it hid nothing.
The disks are alike in both cases, so no rule that reads them can serve both. Only the operator knows.

**Decision.** The date is `expired_through` in the mesh file, which outlives every disk. The gossip is deleted, with its three rules for reading.

- Each relay notes in `layout` what it has itself found due, and under which retention. It uses that only to refuse a longer retention without the line, which it prints.
- The line is voted on as the retention is. If most sites have it, a copy that old is expired. If they may have it, by what the silent ones would say, the copy is `unavailable`. One file changes nothing.
- Nothing is emptied for the line, so a mistaken one can be taken out again.

The first plan had a copy that only the line hides answer `unavailable` for good. A backend would retry that for ever, and the vote already gives what that was for: no one file can expire a result.

**The line was a moving target.** Results go on falling due between the refusal and the next reload, so the printed line would be stale when it came.

| Option | Outcome |
|---|---|
| Print a date some way ahead | Dropped on paper. It hides results before their time, and under a short retention even those that have yet to be saved. |
| Accept a line that is a little old | Dropped on paper. What expired in between could come back. |
| Name the old period and when it ends | Dropped on paper. An operator who has mistyped the retention wants it to end now. |
| A relay that refuses votes for the longer retention at once | Built. The date stands still, and a refusal never goes on destroying what the operator wants kept. |

**Also gone.** A read used to empty a due copy before it said so, lest a longer retention bring it back. The line covers that. And the note in `layout` was written every 5 s and doubted for 10 s more. It is now written each second, and is exact.

**Costs.** A longer retention takes two reloads. A relay from another mesh, or one whose calendars were all ahead, asks for a line that would hide sound results, and the operator must know to delete its `layout` instead. The message says so.
If every `layout` is lost in the very edit that lengthens the retention, nobody asks.

**Tests.** The six `Expiry.*` that were expected to fail, `Expiry.ALongerRetentionIsRefused...`, `Expiry.TheLineEmptiesNothing...` and `LayoutFile.WithNoRetention...`.
