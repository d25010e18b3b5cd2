# F127: an input inside the window lost its tick as a standstill ended

**Found by** the simulator, once its check of the window stayed on through standstills: seed 103539 at 2dd7c8d, and no other of about 14,000.

**How it showed.** At 30 Hz an authority was cut from both standbys, and its clock stood at tick 92. An input that was stamped 88 arrived 137 ms late by that clock, just before commits resumed, and was logged as too late.

**A guess, not traced.** `Referee::clock_at` goes by the limit as it is when the input is admitted. So a commit that is taken first may undo a slip that was due when the input arrived. The simulator's own reckoning of the clock could be wrong instead.

**Still open,** with no fix tried and no test. It has not been seen on real relays.
