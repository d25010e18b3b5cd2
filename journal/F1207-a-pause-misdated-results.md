# F1207: results were dated early after a pause

**Found by** two testers' checkers, once each, and then with `pause-misdates-result`. After a relay had been stopped for 1.6 s, matches that began or ended there in the next second were dated up to 2 s early, for good.
That was 5 of 36 results, and 15 of 57 on 0.6.0.

**Cause.** The disk's thread reads the calendar, and the control thread set that against its own later clock. An outcome that sat out the pause made the offset early. Errors under 2 s are not outvoted.

**Fix.** An outcome says when it was done, and the reading is moved on by its wait.

**Cost.** One reading of the clock for each batch of the disk.

**Test.** `Dates.F1207*` failed without the fix. Its first form, with one relay 3 s out, passed anyway, because the others outvoted it. The script found 0 of 84 results wrong.
