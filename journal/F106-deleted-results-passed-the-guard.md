# F106: a relay whose results were deleted let their holders go

This is [F103](F103-layout-outlived-its-results.md), which was also found by reading.

**Found by** the independent test of the operator's tools, on real relays.

**How it showed.** An edit of the mesh file was taken that should have been refused, and 50 of 50 saved results were then denied.

**Cause and fix** are those of F103 (c3605ec): `layout` called a disk whole though its `results.db` had been deleted, and a start without that file now marks the disk as `refilling`.

**Test.** That of F103. The finder's script had its edit refused after the fix. The script was not kept.
