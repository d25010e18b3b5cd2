# F30: a hung data disk split a reload

**Found by** the independent test of faults from public reports (`hung-disk-splits-reload`).

**How it showed.** A relay whose data disk hung took the new list of relays, but a token that had been removed still worked, and nothing said so.

**Cause.** The reload wrote `layout` after the control plane had the new file, and before the API had its tokens.

**Fix.** It came with the rework of that record for F1: the record is kept in memory and written by a thread of its own, so a reload that is taken never touches the data disk.

**Test.** The script above, which now holds.
