# F197: frames that spoke of more than 64 open inputs

**Found by** the simulator, in a seed with `--entries` that a change of pacing had drawn afresh.

**How it showed.** For over 100 ms every frame to one player was malformed, so its client dropped them.

**Cause.** An authority admits kept inputs, which come without their message's acknowledgements. Its idea of the player's first open input was then up to 86 behind, and a frame may cover 64.

**Fix.** A client has at most 64 open, so its newest input shows that it has the verdicts before those. Frames start no earlier.

**Test.** `OpenInputs.FramesStayWellFormedWhenKeptInputsOutrunTheAcknowledgements`, which failed before.
