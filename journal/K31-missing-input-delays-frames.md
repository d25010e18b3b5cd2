# K31: one missing input delays everybody's frames if the standbys are far

**Found by** a reading of the documents against the promise that nobody waits for the slowest player.

**Cause.** A frame may show head `h` only once a majority hold the record that closes tick `h - W`. A tick whose input is missing closes only as its window ends, so the frame waits for a round trip to a standby. [The gate](gate.md) has the alternatives.

**Still open.** No other fix was tried.

**Test.** `Bystanders.AMissingInputDelaysNobodysFramesThoughTheStandbysAreFar`, which is expected to fail.
