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

## Again after each takeover

That moving had not helped was known only to the authority, so its successor tried again. It now tells its standbys, by a spare bit in each append's heading, for as long as it blames the players' lines. Such appends lose their brief form, which costs a few bytes each.
`BadLines.OfThePlayersOwnMoveTheirMatchOnlyOnce` now goes on through a takeover, and fails without this. The players' loss in the ledger would not do instead: it is that of their way up.

**Still open.** The first move stays. One relay that loses frames to all its players sees just what it would if all their lines were bad, since the trunks are clean and only the authority sends large frames. Sending them from elsewhere is the move.
To stay instead is the first half of this bug, and waits of up to 2.9 s. The story of the shallow buffer, in which only the last players lose frames, still moves both times, and is still expected to fail.
