# K17: a silent player was timed out in 2 s after a change of authority

**Found by** the project's own documents, and shown on real relays by the test of known bugs (`k17-early-time-out`).

**Cause.** A successor dated a player's silence from its last stamp. One that was connected but sent no inputs seemed to have been silent all along, and got only the 2 s that anybody gets to find the new authority.

**Fix.** When a player is heard half a second after its last sign in the log, that is logged (`entry::Stirred`), and a successor counts from there. It is logged as the datagram is taken, and not from the
session's time of last hearing: a successor starts that at a guess, and logging guesses would keep a dead player present in a match that moves often.

**Cost.** A few bytes twice a second for each idle player.

**Test.** `Silence.AnIdlePlayerHasItsFiveSecondsAcrossAHandoff`.
