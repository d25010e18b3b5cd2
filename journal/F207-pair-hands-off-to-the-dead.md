# F207: a pair's draining authority hands off to a standby that has just died

**Found by** the independent test of the fix of [F201](F201-pair-of-seats-lost.md). A drain that began 20 to 150 ms after the kill lost 22 of 24 matches, though a third site was up. At 300 ms or later it lost none of 20.

**Cause,** by reading. A pair's authority does not hand off without a lease, but the lease outlasts the death. The handoff ends its term, and only the dead seat could vote.

**Still open,** with no fix tried and no test. A pair could take its third seat first, or want an acknowledgement that is newer than the wish to leave.
