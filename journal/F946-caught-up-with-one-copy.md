# F946: the mesh was "caught up" while recordings had one copy

**Found by** a tester, with `caught-up-with-one-copy-of-recordings`. A relay was removed by the manual's steps, one more site lost its disk, and 8 to 17 of 100 recordings were gone.

**Cause.** A drain leaves one copy, and the manual says to wait until the mesh has caught up. That covered only results.

**Fix.** A relay that holds recordings is not caught up from a peer's start, or a change of homes, until the sweep that follows has nothing left to copy.

| Option | Why not |
|---|---|
| Not caught up whenever it is mending | A full mesh sweeps all the time, and a relay that is merely down would hold every other back. |
| A drain leaves two copies | Every restart would copy a whole disk. |

**Cost.** "Catching up" lasts at least 2 s, and as long as the copying at 4 MB/s. Only what is reported changes: no answer about a match waits for it.

**Test.** `AfterARemoval.F946NoMesh...` lost 14 of 100 without the fix.

## What a tester found next

**A home that is cut off** (`cut-home-ends-catching-up`). Just after a removal, every relay still said `caught_up`, and losing that home's disk then cost 4 to 9 of 80 recordings.
A sweep skips recordings whose first homes are down, and its end counted as catching up all the same. It no longer does, until those homes are back or have been down for five minutes.

That is not enough if the home which is down has the only copy, since nobody else knows of the recording. So beacons say whether their sender is still catching up from a change of homes.
No relay is caught up while any other's last word was that. Status names the awaited relay. A relay that restarts forgets that word, but then has to compare with its fellow homes anyway.

**Cost.** Five bytes in a beacon meanwhile. If a relay dies in the seconds after a change of homes, the mesh is not caught up until it is back or removed.

**A removed relay counted as one that is down** (`removal-leaves-mending-on`), so `tidewater_recordings_mending` stayed 1 for good.

**Tests.** `AfterARemoval.F946NorWhile...` lost 20 of 20 without the fix. `AfterARemoval.MendingEnds...` failed with its fix taken out.
