# F810: a drain counted a rotten log

**Found by** looking for F763 elsewhere, and shown on two real relays of 0.6.0. One row of b1's log was zeroed, after all 200 results had expired. a1 drained with 0 and got a new disk, and the feed lost all 200 endings.

**Cause.** Nothing read the log of the relay that stayed. Its chain breaks at the first bad row, and the salvage that followed kept no ending.

**Fix.** A relay that takes a log reads its own from the start, and so finds the damage while the leaver can still refill it. Drains at the same time share a reading.

**Cost.** See [the design](drain-proof.md#what-it-costs).

**Tests.** `DrainProof.CountsNoRottenLog` failed with that reading left out. The run on real relays now loses none.
