# F138: one match with slow views toppled every relay in turn

**Found by** an outside test of games' faults. A ten-player match's view took 25 ms for each player. Sound matches on all three relays were taken over twice, and waited up to 1 s.

**Cause.** The fix of [F24](F24-slow-steps-topple-mesh.md) bounded a turn's steps. A frame still made every audience's view in one piece, with no pulse meanwhile, and so did each successor.

**Fix.** After 10 ms a frame begins no further audience's view. Players who share one that is made still get theirs. Those who were left out come first in the next frame, by how long they have waited.
That frame waits 30 ms. Without this rest, turns of two views each came back to back, and a neighbour still waited 212 ms.

**Cost.** A reading of the clock for each audience after the first. The slow match's own players get frames in turn, and so fewer.

**Test.** `SlowGames.MakeTheirViewsInPieces` had a neighbour wait 1.5 s before, through five takeovers.
