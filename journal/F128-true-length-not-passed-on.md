# F128: a recording's true length left with a drained relay

**Found by** the independent test of the fixes to stored data, with random operator's edits and an audit of the disks.

**How it showed.** With no fault, 6 and 9 of about 600 recordings became `recording_incomplete`. They had ended while a site was being added, and relays were later drained and removed. Every drain exited with 0.

**Cause.** Seats stop at different records after the conclusion, and the earliest end is the one that counts. New homes had a later end, probably from a seat that came by snapshot, and nobody had the items up to it.
A store answered "held" to an earlier end once it knew any, and a sweep took any copy's length for as good as its own. So the true length lived only on the first homes.
The fix of [K7](K7-recordings-gave-up.md) widened the gap, since the authority now stops about 14 records before the standbys.

**Fix.** A store takes an earlier end. A sweep counts a copy's later end only if that copy has every item up to it. Counting no later end at all would have had a drain send a length for most recordings that 0.4.0 stored.

**Test.** `HandOver.PassesOnAnEndThatIsEarlierThanTheOthersKnow`.
