# F1209: a player who returned behind entry relays was not told of the end

**Found by** the simulator, in seeds 711005367 and 711010305 with `--entries`, of 20,000. [F912](F912-last-events-lost.md)'s fix caused it, so it was never released.

**Cause.** A saved authority now stays without its standbys, for up to 30 s, to send the last events. A join needs a commit, so it got no answer. The entry relays saw an authority that answered them, and never asked the homes.

**Fix.** From when it would have stepped down, it answers such a join with the result, as a relay with no seat does.

**Cost.** None: that client got no final state or events before F912 either.

**Test.** `EventStreams.F1209*` failed before the fix. Both seeds pass.
