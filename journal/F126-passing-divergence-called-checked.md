# F126: a divergence of one tick is called checked

**Found by** the independent test of the fixes to seats, from reading that of K11.

**How it shows.** A game's state holds the process's id for one tick. 9 of 12 matches are saved as `"checked": true`, while `tidewater replay` names the tick. The outcomes agreed.

**Cause.** A standby compares only the last hash of each stretch that it replays, but vouches for all of it.

**Still open,** with no fix tried and no test. Comparing every record's hash would have a standby hash the state up to 16 times as often.
