# F173: a busy game's spectator loses events when its relay dies

**Found by** the independent test of the fixes to spectators.

**How it shows.** With 32 events a tick, a spectator that reaches another relay in 1.2 s gets a `GAP` of 128 to 1,344 events. It was 4 of 24, and none where the other relays already showed the match.

**Cause,** by reading. A relay that begins to show a match starts from a seat's ledger, which keeps the last 1,024 events, and not the last 10 s.

**Not fixed,** and it has no test yet.
