# F940: a tail that nothing took held its result back

**Found by** reading, for [K7](K7-tails-are-saved-with-results.md).

**How it showed.** With trunks that lose large datagrams and a full disk at the authority, a recorded match's result took 6.6 s to save in a story.

**Cause.** A result went without its tail only once the sender's own disk had taken that.

**Fix.** From the fifth attempt, two seconds on, homes take the result whatever became of the tail. Attempts count only while another home is in reach, so the first after a partition still has its tail. It costs nothing.

**Test.** `Tails.F940*` failed without the fix.
