# F131: the last piece was not sent to homes that only seemed lost

**Found by** the independent test of the fixes to stored data, which ran K7's own script again. It failed in three runs of four, though one run after that fix had passed.

**Cause.** The authority heard nothing on its control port, and took both other homes for lost. It sent them the result all the same, but no spare of the last piece, and crashed before its own disk had that.

**Fix.** Spares go to every home that is not leaving and has not been sent the piece.

**Test.** `DeafHome.SendsTheLastPieceToHomesThatOnlySeemLost`.
