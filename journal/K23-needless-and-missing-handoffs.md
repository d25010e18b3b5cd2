# K23: a missed seating, and matches that went round and round

**Found by** the project's own documents, and shown on real relays by the test of known bugs (`k23-missed-seating`). The endless handoffs were a lead from the independent tests.

**A seat that had missed a seating** found a quorum among the seats that it knew, and voted at once, while the others chose the newcomer. Now a seat that hears of a newer seating waits one length of support
for the others' choice. When to vote is no rule of the model. Test: `AMissedSeating.CostsNoSecondElection`.

**With 30% loss on all trunks** each authority found its own line bad, and handed the match on at once. Now one whose predecessor left in trouble does not blame its line for 3 s. If two relays in a row
do have bad lines, players wait that much longer for the third. Test: `LossyTrunks.DoNotSendAMatchRoundAndRound`.

## An authority that lost a fifth of its large frames

Only the way to its players was lossy, so no trunk showed anything, and a frame now and then kept them from counting as starved. They waited 1.6 to 2.9 s for a confirmed tick (20 seeds).

**Fix.** Clients already report loss. If most players, and at least two, report over 10% on direct links, and a view takes three datagrams or more, the match is handed off.
A successor of a troubled authority does not use this rule until frames have arrived well for 3 s, and placement does not move a match whose players are losing. The longest wait is now 0.32 to 0.62 s.

**Cost.** If the players' own lines all lose 10%, the match moves once for nothing, and whole views must cross those lines: with 12.5 kB views the longest wait went from 0.6-2.4 s to 0.7-3.4 s.
At 5% nothing moves. Placement also tries the bad relay again every 7 s, at the price of such a wait each time.

**Still so.** A lone player's word moves no match.

**What failed.** Going by each stream's controller, which judges loss only as frames are acknowledged: that passed on the story's own seed, and on 1 of 20. Waiting until somebody had acknowledged
nothing for 250 ms was too slow as well, since players got frames whose confirmed views leaned on lost ones.

**Tests.** `BadLines.AnAuthorityThatLosesAFifthOfItsLargeFramesGivesWay`, which was expected to fail, and `BadLines.OfThePlayersOwnMoveTheirMatchOnlyOnce`.
