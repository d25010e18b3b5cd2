# F102: a disk that was emptied while the homes changed still counted as a copy

**Found by** a review of the guard, as a lead, and shown on the mock mesh. Looking for the same mistake gave the second case.

**How it showed.** Every relay took a file that left out the only remaining holder of saved results.

**Cause.** There were two.
- A relay with an empty disk took a former roster without its name as proof that it had only just joined. It may have joined, taken results and lost its disk, all before the change was finished.
- A former home called itself refilled once it had compared with its present fellows. That brings back nothing of the slots that it has lost to others.

**Fix.** While a change is unfinished, each relay keeps in `layout` the run in which it first heard from each other one. A relay with an empty disk believes that it is new only until
any relay says that it met an earlier run. And a relay stays `refilling` until the former rosters are forgotten. Comparing excuses it only for slots whose home it still is.

**What I dropped, on paper.** Never believing that a relay is new. Then a dead relay could not be replaced by adding first and removing afterwards.

**Not covered.** If every relay that met the earlier run is down too, nobody can say so.

**Cost.** A new relay that restarts before any other has answered its first comparison counts as emptied.

**Tests.** `MidChange.ANewcomerThatLosesItsDisk...` and `MidChange.AFormerHomeThatLosesItsDisk...`.

## Word that comes after the removal

The case that was not covered does deny results. On the mock mesh a newcomer lost its disk while both relays that had met it were down, and let one of them go. When the other returned, it only called itself `refilling` again. The change ended, and saved results answered `no_such_match`.

It now also reviews whether it is stranded, as a disk that is found damaged does. The mesh then waits for the removed relay, and `mesh check` names it.

**Still not covered.** If only the removed relay met the earlier run, every disk that is left is as if the newcomer were new. Nor is it told if it restarts once more first, since it cannot tell which of its runs was meant, or if the others end the change before it has asked the relay that knows.

**Test.** `MidChange.F102...` failed without the fix.
