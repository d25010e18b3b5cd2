# K21: players who kept themselves waiting

**Found by** the simulator. Of 31 failing seeds, 25 were at slow tick rates and had this one cause. Frames and confirmed ticks came all along, but no verdict for 1 to 2.2 s.

**Cause.** One simulated player in ten stamps one input in a hundred up to 80 ticks astray. Since F749 a successor accepts stamps up to 52 ticks past its log, as the promises say. That is 2.6 s at 20 Hz.
A verdict waits for its tick, and later ones wait behind it. A client that stamps the ticks that it is given is not affected.

**The check was wrong.** The watchdog now counts a frame as that player's progress while its oldest open input is such a stray, the authority has heard it, and the head is short of its stamp. Confirmed ticks are owed as before.
