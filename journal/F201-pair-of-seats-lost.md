# F201: a match on two seats was lost when one crashed

**Found by** the test of the clients and the lab, with a random scenario: four sites, a drain, a cut between two others, and then a crash of the fourth. It lost one or two matches in every run.

**Cause.** Each lost match was born during the cut, at a relay that could reach only one other that was not draining. So it had two seats. Its standby crashed, and a third site was back 300 ms later. The authority held everything, but

- it sought no seats without a lease,
- a new seat needed a joint seating, and so the dead standby's vote,
- and it handed the match off, which ended its own term for good.

**Fix, for the standby's death.** A pair takes a third seat in one record. A pair's only quorum is both seats, and any two of the three include one of them, so the quorums meet. As for any change, the last seating and a record of the authority's own must be committed.
A pair's authority seeks that seat without a lease too, and does not hand off without one: nobody can be elected without its vote.

**Left.** The authority still resigns after 3 s without a lease, and a pair whose authority dies is lost. The survivor may go on alone only if the other seat is dead for certain, not just cut off, since an authority that is cut off may now
take a third seat. Nor could it then know that this had not happened before the death. A rule can favour only one of the two (see K3), and a mistake would give two histories. Refusing to create a match on two seats would stop a mesh of three sites at every restart.

**Test.** `APairOfSeats.OutlivesItsStandbyIfAThirdSiteIsInReach`, which failed before. `APairOfSeats.OutlivesItsAuthority` is expected to fail. The Spin model does not have the step from two seats to three.
