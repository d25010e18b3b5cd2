# F201: a match on two seats was lost when one crashed

**Found by** the test of the clients and the lab, with a random scenario: four sites, a drain, a cut between two others, and then a crash of the fourth. It lost one or two matches in every run.

**Cause.** Each lost match was born during the cut, at a relay that could reach only one other that was not draining. So it had two seats. Its standby crashed, and a third site was back 300 ms later. The authority held everything, but

- it sought no seats without a lease,
- a new seat needed a joint seating, and so the dead standby's vote,
- and it handed the match off, which ended its own term for good.

**Fix, for the standby's death.** A pair takes a third seat in one record. A pair's only quorum is both seats, and any two of the three include one of them, so the quorums meet. As for any change, the last seating and a record of the authority's own must be committed.
A pair's authority seeks that seat without a lease too, and does not hand off without one: nobody can be elected without its vote.

**Fix, for the authority's crash.** Its watcher is certain of the death, and its will can say what the standby cannot know. While its seating is a committed pair, the will is a *bequest*. That is cleared before any seating is logged.
A standby that gets one knows three things: the authority will never act again, every commit needed its own acknowledgement, and no other seat is in any seating that could be elected. It takes office with no vote, logs a seating of itself alone, and grows as a new match does.

**Cost.** Until it has a second seat, it acknowledges inputs that only it holds. If it dies then, the match is lost, as it would have been already. A match that can never have a third site makes no bequest, and is as before.

**The same mistake elsewhere.** The homes called a match `presumed_lost` if its unheard seats were no majority. But one seat of a pair can be playing beyond a partition, by either fix. A pair now needs word from both relays.
So with one of them dead, its look-up says `unavailable` until that relay is back or out of the mesh file. The feed is as it was.

**No fix is possible for a silent death,** beside the first fix. Let A lead, and B stand by. In one run A's machine dies. In another, B is only cut off, A seats C, they acknowledge inputs, and then both die and C restarts.
B has heard the same in both, and so has every relay that it can ask, since seats keep nothing on disk. If B goes on in the first run, it goes on in the second, without acknowledged inputs and with other confirmed ticks.
Without the first fix, B could go on with a third site's help and A could not, which only swaps the death that is survived. An arbiter would need its vote on disk, with the danger that [K3](K3-drain-gave-up-on-a-seat.md) describes.
Refusing to create a match on two seats would stop a mesh of three sites at every restart.

**Left.** That, a notice that is lost, and an authority that finds no third seat in the 3 s before it resigns.

**Tests.** In `APairOfSeats`, `OutlivesItsStandbyIfAThirdSiteIsInReach` and `OutlivesTheCrashOfItsAuthorityAndBecomesWhole` fail without their fixes, as does `PresumedLost.IsNotSaidOfAPair...`.
`HasOneHistoryIfItsAuthorityDiesJustAfterSeatingAThird` and `IsNotResumedByAStandbyThatMissedAThirdSeat...` cut the standby off, under the auditor. They fail if the bequest is not cleared.
`OutlivesTheSilentDeathOfItsAuthority` is expected to fail. The Spin model has neither the step from two seats to three nor the bequest.

**Since then:** [three seats on three relays](three-seats-on-three-relays.md).

## What was lost needlessly

Only one silent death must lose a pair. These did too, and now do not.

| Case | Cause | Fix |
|---|---|---|
| A crash during the pair's election | A vote ended the last authority's right to go on alone, and its bequest. The winner had neither until its first commit. | The right lasts until the seat follows another, as the model always allowed. The winner bequeaths from its first moment. |
| The standby restarts, and no third relay comes | Only a third relay made the authority go on. | So does the restart, which proves that the seat is gone. It needs no resignation, and play resumes within a second of it. |
| Any death in a mesh of two sites | It made no bequest, lest the heir play on with one copy. A lost match has none. | Every pair has both ways out. |
| A death up to 1.7 s after the third seat's crash | A seat that was known to be dead waited 1.2 s for a replacement. | It goes when it is noticed, after 0.45 s. |
| A death while three become two | [F824](F824-a-crash-while-three-seats-become-two.md) | |

**Cost.** In a mesh of two sites a match may now acknowledge inputs that one relay holds, until the other is back. A match whose authority crashed is a pair, and is not handed off, 1.2 s sooner.

**Left.** The silent death of the seat that last led, as argued above. Two deaths within half a second are the loss of a majority: the two may have committed records that the third lacks.
A standby's crash has no notice, so it keeps its vote. Dropping it on silence would lose the match to a cut and a silent death, which three seats outlive.

**Tests.** Those named `F201...` in `pairs_test.cpp`. Each failed without the fix, the fourth case with its second death at 200 ms, which the fix does not cover either. It now comes at 600 ms.
`OutlivesTheSilentDeathOfItsAuthority` is expected to fail.
