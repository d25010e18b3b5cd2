# F822: a leaver's place went to a seat that had been dismissed

**Found by** the simulator, in [F650's search](F650-a-drain-counted-on-a-restarted-seat.md). One crash then lost the match.

**Cause.** `Seating::unheard` names a seat that was dropped for its silence, and may still hold the log. It went on naming it after it had been heard again and turned away.

**Fix.** A seat that turns it away no longer recalls it, and leaves it out of the next seating. The group becomes [a pair](F821-two-of-three-outlived-nothing.md), which outlives a crash.

A standby's dismissal was at first unknown to the authority, which was the rest of F650. Its answers now say so, for as long as the seating names that seat. `APairOfSeats.F650...` tests that, but was not run without it.

**Cost.** If that dismissal was lost, the group does without a seat that it could have had.

**Left.** The seat may also have gone with its relay, or on the homes' word, without any member hearing of it. That cannot be told from a cut.

**Test.** `APairOfSeats.F822...` fails without the fix.
