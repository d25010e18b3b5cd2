# F127: an input inside the window lost its tick during a standstill

**Found by** the simulator, once its check of the window stayed on through standstills: seed 103539 at 2dd7c8d. A sweep of 100,000 at 39488ab had four more (20022922, 20048922, 20065592, 20095411).

**How it showed.** At 30 Hz an authority could not commit, and its clock stood at tick 92. An input that was stamped 88 arrived 137 ms late by that clock, and had been logged as too late.

**Cause.** A standing clock runs on for a tick, and then slips back by one. Where the window is no whole number of ticks, one tick's window therefore ended and opened again on every beat.
In each of the four seeds that were traced, the first copy of the input came when it was shut (153 to 156 ms), and the next when it was open.

**Fix.** `Referee::judge` counts no time beyond the instant at which the clock's limit was due. What the log has closed stays closed, so promise 4 is not touched.

**Cost.** If a commit comes in the very tick in which the clock reaches its limit, an input up to one tick past the window can keep its tick.

**A wrong guess.** That a commit which was read first undid a slip. No commit was near.

**Test.** `Stall.NoWindowEndsWhileTheClockStands`, and the four seeds of 39488ab.
