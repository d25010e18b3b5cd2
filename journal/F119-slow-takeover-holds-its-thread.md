# F119: taking over a slow match held up the matches beside it

**Found by** the independent test of the core, in a record with slow games.

**How it showed.** When the authority of one match with 25 ms steps died, the heir's own matches stood still for 0.5 to 0.8 s, and those that it took over beside it for up to 1.3 s.

**Cause.** The fix of F24 bounded a turn's new ticks. A successor still replayed the rest of the log, and then stepped from the seal to the head, each in one piece.

**Fix and tests.** Both now break off when the turn's time is up: see [F24](F24-slow-steps-topple-mesh.md). In the finder's script the neighbours wait 0.2 s at most.
