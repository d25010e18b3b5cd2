# F823: full standbys dropped every copy of a player's inputs

**Found by** `Links.AFullRelayDoesNotHoldAPlayerToAPathThatItCannotHear`, when other fixes shifted its run. It had failed so [before](F252-standbys-had-no-flow.md), and was not traced then.

**How it showed.** Every relay's link was full, and a player's path to the authority died on the way up only. The player had no verdict for over 5 s.

**Cause.** The authority was still heard on that path, so the client kept it as its primary. It sent copies to both standbys, but a copy is spare traffic, which a full link never sends.

**Fix.** A relay that has refused a player's copies for a second passes the next one on.

**Cost.** At most one more message a second for each such player.

**Test.** That story, which failed without the fix.
