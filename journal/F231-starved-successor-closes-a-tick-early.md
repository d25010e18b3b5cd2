# F231: a starved successor refused an input that had reached it in time (open)

**Found by** the simulator's check of the window, in seed 70079389 of the sweep for 0.5.0.

**How it shows.** Every relay was starved, and the authority crashed during a partition. An input reached the successor 135 ms late, about as it took office, and was read 25 ms later. It lost its tick, and the player was told.

**Cause.** Not established. By the trace, the successor took office with that datagram still unread, so its first record may have closed the tick.

**No fix was tried,** and there is no test but the seed, which any change of traffic makes another run.
