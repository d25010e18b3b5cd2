# K23: a missed seating, and matches that went round and round

**Found by** the project's own documents, and shown on real relays by the test of known bugs (`k23-missed-seating`). The endless handoffs were a lead from the independent tests.

**A seat that had missed a seating** found a quorum among the seats that it knew, and voted at once, while the others chose the newcomer. Now a seat that hears of a newer seating waits one length of support
for the others' choice. When to vote is no rule of the model. Test: `AMissedSeating.CostsNoSecondElection`.

**With 30% loss on all trunks** each authority found its own line bad, and handed the match on at once. Now one whose predecessor left in trouble does not blame its line for 3 s. If two relays in a row
do have bad lines, players wait that much longer for the third. Test: `LossyTrunks.DoNotSendAMatchRoundAndRound`.
