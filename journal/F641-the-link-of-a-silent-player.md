# F641: a match went to a relay that lacked a silent player's link

**Found by** the simulator, in seed 670004559. An input that came 126 ms into its window was refused.

**Cause.** A standby restarted, and one player's game hung before it had greeted that relay again. The authority compared the standby's links with the players that it had heard in the last 250 ms, found enough, and handed the match over.
The player then wrote up a link that was gone.

**Fix.** An heir also lacks links if another standby has more, as in an election. Counting every player of the last 5 s instead would have delayed each handoff after a player's death.

**Cost.** A move to a better site can wait up to 6.5 s for such a player.

**Test.** `TimelyInputs.F641AMatchDoesNotReturn...` failed on each of its seeds without the fix.

## A handoff for trouble

**Found by** the simulator, in seed 674000932. The heir had restarted 0.2 s before, and four inputs lost their ticks.

**Cause.** Such a handoff did not wait for its heir's links at all.

**Fix.** It waits while an heir that has just restarted has fewer links than the authority, until a second after that heir was seated. The players that the authority hears would be too low a count, since they turn away from it.
Seeds 674000932, 700010855 and 703006422 (`--world`) now pass.

**Cost.** A match can stay at a troubled relay for up to a second more, if its only heir restarted in the last 3 s.

**Tried.** Waiting the whole 3 s, in drains too. A draining third seat then left first, and a pair is not handed off at all. Two stories failed so.

**Left.** A takeover cannot wait (seed 700014365). And a relay that cannot send to a player never gets a new link with it, however long the wait (seed 700002170).

**Test.** `TimelyInputs.F641AHandoffForTrouble...` failed without the fix. Its two moments are those of twenty tried that the fix changes. With a line of 42 ms, one still loses inputs.
