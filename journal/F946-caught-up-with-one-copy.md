# F946: the mesh was "caught up" while recordings had one copy

**Found by** a tester, with `caught-up-with-one-copy-of-recordings`. A relay was removed by the manual's steps, one more site lost its disk, and 8 to 17 of 100 recordings were gone.

**Cause.** A drain leaves one copy, and the manual says to wait until the mesh has caught up. That covered only results.

**Fix.** A relay that holds recordings is not caught up from a peer's start, or a change of homes, until the sweep that follows has nothing left to copy.

| Option | Why not |
|---|---|
| Not caught up whenever it is mending | A full mesh sweeps all the time, and a relay that is merely down would hold every other back. |
| A drain leaves two copies | Every restart would copy a whole disk. |

**Cost.** "Catching up" lasts at least 2 s, and as long as the copying at 4 MB/s. Only what is reported changes: no answer about a match waits for it.

**Test.** `Mending.F946*` lost 14 of 100 without the fix.

## What a tester found next

**Open, and not yet tried:** `cut-home-ends-catching-up`. A home was cut off just after a removal, and every relay still said `caught_up`. Losing its disk then cost 4 to 9 of 80 recordings. `Mender::end_sweep` ignores `awaited_`.

**Mended, with no test of its own:** `removal-leaves-mending-on`. A removed relay counted as one that is down, so `tidewater_recordings_mending` stayed 1 for good.
