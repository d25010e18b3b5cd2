# F641: a match went to a relay that lacked a silent player's link

**Found by** the simulator, in seed 670004559. An input that came 126 ms into its window was refused.

**Cause.** A standby restarted, and one player's game hung before it had greeted that relay again. The authority compared the standby's links with the players that it had heard in the last 250 ms, found enough, and handed the match over.
The player then wrote up a link that was gone.

**Fix.** An heir also lacks links if another standby has more, as in an election. Counting every player of the last 5 s instead would have delayed each handoff after a player's death.

**Cost.** A move to a better site can wait up to 6.5 s for such a player.

**Test.** `TimelyInputs.F641AMatchDoesNotReturn...` failed on each of its seeds without the fix.

**Left.** A handoff for trouble does not wait for its heir's links. Seed 674000932 at ba7730d4 shows it: the heir had restarted 0.2 s before, and four inputs lost their ticks. Seed 670046687 at 5327b69c looks alike.
Waiting would keep the match at a troubled relay for up to a second more, and was not tried.
