# F117: a refused reissue still charged a disconnect

**Found by** the independent test of the core, which held results to their replayed recordings. Of 740 places in broken games, 9 had a disconnect and 10 a join that the game never saw.

**Cause.** Joins and disconnects are counted as they are logged. A broken game's end took back the inputs and orders past its final tick, but not those counts.

**Fix.** It takes them back too, from whoever held the place at that tick. A join counts as a disconnect if it replaced a live connection, so each open tick now remembers who was present before it.

**Cost.** A byte or so in a snapshot, for each open tick in which somebody comes or goes.

**Tests.** `WithdrawnPresence.*`. The one of joins failed while the counts were taken back without that memory.
