# F269: an old pulse left an authority without a lease

**Found by** `Links.FramesDoNotFallAgainASecondAfterEveryLinkHasComeBack`, when [an unrelated byte](F262-a-dropped-seat-was-forgotten.md) changed its runs. One match sent no frame for 2.2 s after all links were back. One run of about 30 did so.

**A wrong guess.** I blamed the link's limit, as for the other stories of links. But the link was no longer congested and records committed at every tick. The authority had no lease, though both standbys' pulses gave support.

**Cause.** Each standby had ended its term twice within 40 ms, as other matches were taken over, and the pulses that waited in the old queue were overtaken. The term that was heard *last* counted as the current one, and stayed so, since the newer was known too.
An authority asks for a new pledge only if the one that it has is not to that term. So one that had an old pledge never asked. The order of arrival is inferred from the code, and the unit test reproduces it.

**Fix.** Within one run of the peer, a lower term never displaces a higher. Support is still kept by term, so nothing counts for longer than it did.

**Test.** `Support.IsGrantedInTheNewestTerm...`.
