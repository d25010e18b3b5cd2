# F1101: after a restart, a relay no longer said that it had a removal's last copies

**Found by** a tester, with `restart-forgets-rehoming`. It is a hole in the fix of [F946](F946-caught-up-with-one-copy.md).

**How it showed.** A relay was drained and removed. The holder of its recordings' last copies restarted, and died before it had doubled them. All others said that they were caught up, so the removed disk went,
and 10 of 80 recordings were lost with the dead one.

**Cause.** Only a reload made a relay say so, and it kept that in memory. Its first beacon after a restart took the word back. One that took the new file by a restart never gave it.

**Fix.** A relay that starts with recordings says so too, until its sweeps have nothing left to copy. A note in `layout` would have spared ordinary restarts, but a restored folder may lack it.

**Cost.** If a relay with recordings dies in the seconds after its start, the mesh is not caught up until it is back or removed. Only what is reported changes.

**Not covered.** It says nothing until its file of recordings has opened. So the hole remains if that takes longer than the others need to compare their results with it, as in a salvage, and it dies meanwhile.

**Test.** `AfterARemoval.F1101...` failed without the fix. In three runs of the script the others now await the dead relay.
`NorIfItDiesAgain...` shows what is not covered, and is expected to fail.

## What a tester found next

**A death in a drain** (`drain-takes-rehoming-back`). The holder of the last copy got `SIGTERM`, which took its word back before anything was handed over, and then died. The word now stands through a drain.
So a relay that is drained while it is still making second copies is awaited until it is back or removed. `AfterARemoval.F1101NorIfThatHomeDiesInADrain` failed without that.

**A restore by the manual** (`restore-drops-recordings-note`) kept only `recordings.db*`, and so deleted `recordings.commits`. It now keeps `recordings*`.

**An entry relay that had kept its folder** (`removed-entry-awaited-for-good`) said that it was rehoming for 2 s after a start. If it was stopped then and removed, it was awaited until every relay had restarted, since its removal changes no homes.
An entry's word is now ignored. `AfterARemoval.NobodyAwaits...` failed without that.

## A file that has not been read may hold anything

This closes what was not covered. A listed relay says that it is rehoming from its start until its own disk has answered a listing, and again after each loss that the store reports, as when a damaged file is set aside.

| Option | |
|---|---|
| Until the store first reports anything | The rough trial. It passes the test, but by reading, a hung disk and a file that fails to open report too, with no recordings. The old rule for an empty file then took the word back as well. |
| Also for as long as a salvage is unfinished | Dropped on paper. Pages that never read keep a salvage unfinished for good. While rows may yet turn up the store answers nothing, so a readable answer is the better sign. |
| The mender asks its disk, and waits for a readable answer | Kept. No host has to report unasked, so the simulator and the mock mesh run the real rule. |

**Cost.** One listing of one row at a start, and one a second while the file cannot be read. For as long as that lasts the mesh is not caught up, though that relay is up: it is mended or removed first.

**Tests.** `AfterARemoval.NorIfItDiesAgain...` was expected to fail, and holds. `NorWhileItsRecordingsCannotBeRead` is new.

**What the first form cost.** The word was renewed only once a beat, so an empty relay with a quick disk gave it for one beat, and a far relay believed it until its next turn of probes. A new mesh of 102 relays then caught up later,
which moved `Launch.LosingTheBusiestSite...` against the turns, and that failed: all knew of the loss after 1.9 to 2.1 s in five seeds, where the limit is under 2, against at most 1.9 in seven before. The disk's answer now renews the word at once.
That test has a margin of one reading, 100 ms.

The very first probes of a run go before the mender has asked, and so lack the word. Neighbours have it 100 ms later.
