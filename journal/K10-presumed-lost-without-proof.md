# K10: a saved result, or a match in play, was answered `presumed_lost`

**Found by** the review of known bugs (`k10-saved-called-lost`, `k10-live-called-lost`). The simulator never failed this answer, and the trial's checker excused it near
a fault (W2).

**How it showed.** Two homes that held a result were away, and the other three called the match lost. A returning player closed for good. In a longer partition two homes
alone said so of a match that was playing.

**Cause.** The rule was a majority of silent homes, or two after 30 s. But a result needs only two homes, and a match needs none at all to play.

**Fix.** The API and players get this answer only on two proofs. All homes but one are caught up and have no result, so it is not saved. And the seats are asked: none leads
the match or holds its result, and those that do not answer are no majority, so it is not playing. A seat counts only after 3 s in touch, since seats that have just met again
are about to elect. The feed keeps the weaker rule, because a true ending overrides it there. For the feed a home whose disk is dead now counts as down (half of F15).
The simulator and the checker fail `presumed_lost` for any saved result.

**What was not enough.** The first proof alone, which is what the report asked for. Among 32 relays the three seats are seldom homes, so all five homes agree that a match
beyond a partition is silent and unsaved.

**A wrong step.** I dropped the rule that a draining relay gives such an inquiry up at once. `Drain.GivesUpOnAGroupThatStaysApart` then overran, and the rule is back.

**Cost.** While a majority of a match's seats are dead, it is `unavailable`, and its players close as `UNREACHABLE`. That lasts until their relays are back or out of the
mesh file. The feed still reports it after 17 s.

**Tests.** `PresumedLost.*` in `tests/control/proof_test.cpp`. Two tests of `Inquiry` and one of the checker demanded the wrong answer, and now forbid it.
The story of F76 relied on it too. With a loss that the seats confirm, that story no longer reaches F76, whose cause is untouched.
