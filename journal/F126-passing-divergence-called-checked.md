# F126: a divergence of one tick is called checked

**Found by** the independent test of the fixes to seats, from reading that of K11.

**How it shows.** A game's state holds the process's id for one tick. 9 of 12 matches are saved as `"checked": true`, while `tidewater replay` names the tick. The outcomes agreed.

**Cause.** A standby compares only the last hash of each stretch that it replays, but vouches for all of it.

**Fix.** A standby compares at every record. That alone would miss a tick in the middle of a record that seals several, as when a silent player returns or frames are thinned.
Such a record now has an entry, `Passed`, with one hash for the states before its last. Spectators' relays and `tidewater replay` check it too.

**Considered, and not built.** Folding those states into the summary's hash costs no bytes, but checkpoints and 0.4's recordings need the hash of the last state alone.

**Cost.** A standby hashes its state once a tick, where it did so once in up to 16. For a game that marks its writes, that is only the blocks written. A record that seals several ticks has six more bytes. Neither was measured.

**Tests.** `OneTicksDifference.IsMarked` and `OneTicksDifference.IsMarkedThoughOneRecordSealsTheTicksAroundIt` both got `"checked": true` before.
