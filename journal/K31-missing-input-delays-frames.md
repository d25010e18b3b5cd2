# K31: one missing input delays everybody's frames if the standbys are far

**Found by** a reading of the documents against the promise that nobody waits for the slowest player.

**Cause.** A frame may show head `h` only once a majority hold the record that closes tick `h - W`. A tick whose input is missing closes only as its window ends, so the frame waits for a round trip to a standby. [The gate](gate.md) has the alternatives.

**Still open.**

**Test.** `Bystanders.AMissingInputDelaysNobodysFramesThoughTheStandbysAreFar`, which is expected to fail.

## Without the gate

The gate was made to ignore which ticks are closed. The story then passes, and 49 of the simulator's first 600 seeds fail, with ticks that changed after they had left the window. The model finds the same (`gate-ignores-seal`), and
that a successor which closes its whole log instead breaks promise 2 (`takeover-seals-its-log`). So the gate stays.

**Why promises 2 and 4 need the wait.** Let the authority publish head `h`, with a player's input for tick `t < h - W` missing, before any other seat knows that `t` is closed, and then die. Its successor holds that input, which reached it inside the window.
If it applies it, a tick that had left the window changes. If it refuses it, it must also do so in the run in which the authority died just before publishing, for it sees the same in both, and there the input was owed its tick.
Nor can `t` be closed early, since the input may yet come. So between the end of a window and that frame, word must pass between the authority and a standby.
