# F215: an evicted recording answers `recording_incomplete` once its relays are gone (open)

**Found by** an outside test of the operator's tools.

**How it shows.** Relays whose budgets are spent are drained and replaced. All that answered `recording_evicted` then answer `recording_incomplete`, as under 0.4.0. Both are `410`, the message names eviction as a possible cause, and no readable recording is lost.

**Cause.** Only the evicting relay's `recordings.db` has the mark. A drain hands over pieces, and not marks.

**No fix was built.** A drain would have to list its marks, up to one for each KiB of its budget, and owe them to other relays. But a mark also acts: a full relay refuses the pieces of a marked match, and other drains take it for proof of age and let their
copies go. So a copied mark could cost a recording that another relay still has whole, unless it were a second kind in a new table. To answer `unavailable` for ever instead would keep backends asking for what is gone.

**Test.** `HandOver.PassesOnThatARecordingWasEvicted` is expected to fail.
