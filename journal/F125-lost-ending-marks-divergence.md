# F125: an ending that was lost marked a sound game as diverged

**Found by** the independent test of the fixes to seats, from reading that of K11, which caused it.

**How it showed.** A backend ended matches as their authority's trunks lost 60% and it died, and then ended them again. 9 of 168 results had `"diverged": true`.

**Cause.** A standby was asked to verify an ending whose record never came. It hashed the outcome at that tick, kept the hash, and offered it for the later ending. The successor took any outcome, whatever its tick.

**Fix.** A standby forgets the hash when it is asked about another tick, and the authority takes only an outcome for its own final tick.

**Test.** `ALostEnding.LeavesNoOutcomeForTheNextToBeComparedWith` gets `"diverged": true` if the standby keeps its hash. Four earlier stories passed without the fix, and were dropped: two sweeps of seeds with 60 and 70% loss,
and two with one-way cuts. With three seats, a standby that is asked nearly always has the ending too, and its successor keeps it. This story has five, and a player whose early inputs put the final tick beyond the takeover.
