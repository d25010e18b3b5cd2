# F125: an ending that was lost marked a sound game as diverged

**Found by** the independent test of the fixes to seats, from reading that of K11, which caused it.

**How it showed.** A backend ended matches as their authority's trunks lost 60% and it died, and then ended them again. 9 of 168 results had `"diverged": true`.

**Cause.** A standby was asked to verify an ending whose record never came. It hashed the outcome at that tick, kept the hash, and offered it for the later ending. The successor took any outcome, whatever its tick.

**Fix.** A standby forgets the hash when it is asked about another tick, and the authority takes only an outcome for its own final tick.

**No test shows it.** Four stories were tried, and all passed without the fix: two sweeps of seeds with 60 and 70% loss, and two with one-way cuts timed around the request. They were dropped.
The likely reason is that a cut also keeps the request from its homes, but that was not traced. Only the finder's script, on real relays, shows the bug.
