# F179 and F183: a crash in `view` closed spectators with `NO_VIEW`

**Found by** two independent tests, each of which had a game's `view` abort.

**How it showed.** The match was saved as `game_fault`. Its spectators were told to give the game a `public_view`, and got neither a gap nor the result.

**Cause.** A channel whose view had failed was answered like one that has no view.

**Fix.** It stays quiet, and its spectators get a gap and the result once that is saved.

**Cost.** If only a spectator's view fails, as `public_view` can, the match goes on, and the picture stands still until its end.

**Test.** `SpectatorsFinalState.GivesWayToTheResultIfTheViewFails`, which closed with `NO_VIEW` before.
