# Three seats on three relays

This ends [K3](K3-drain-gave-up-on-a-seat.md), [F201](F201-pair-of-seats-lost.md), [F226](F226-pair-lost-amid-a-handoff.md), [F202](F202-staggered-drains-wait.md) and [F232](F232-troubled-relay-gets-no-seat.md), but for the limit below.

**The problem.** All five are a match that has two live seats when it could have three. Since [F20](F20-two-seats-on-one-site.md) no site got a second seat. So a mesh of three sites and thirty relays was as frail, while one site was out, as a mesh of three relays.
Each bug had been met with a rule that lets a pair outlive one more kind of death.

## The rule

A standby has a grade: well, congested, carried by a courier, leaving, unwanted or silent. The seats are filled in this order: those that stay and add a site; those that stay; the rest.

F20 was not caused by seating a second relay, but by then counting relays: nobody was invited when the site returned, and the group was called whole. Invitations and `whole` still count sites.

| Choice | Why |
|---|---|
| The authority's own site is allowed, last. | The plan was a standby's site only. But with relays a1, a2, b1 and c1, a match led at a1 would then be lost with c1 and one more, while two relays live. And any takeover at the doubled site gives the same shape. It is last because two seats there commit without another site. |
| A seat behind a courier is kept. | It still outlives the loss of a site. Nobody is *recruited* through a courier, since the control plane knows only who answers directly. |
| A group of five replaces seats so, but does not grow so. | Three seats already outlive a relay. |
| A drain never leaves a group on one site. | I missed this at first, and `Drain.EndsWithItsMatchThoughTheHomesHaveLeft` showed it: two sites drained away, and the match played on where its result could not be saved. A majority used to imply two sites. Of two leavers every match keeps the later, or each would wait for the other. |
| Tickets wait for the third seat. | Otherwise every birth would be a pair for a moment. |
| A match that may have only two sites keeps two seats. | That is its documented size, which admission books. It could have three by the same rule. |

**Cost.** A seat that was only cut off is now dropped for the second relay. If two of those three then go before the cut heals, the match is lost, where it might have stood still until then. That needs a site, or two relays, to go during a partition. What is gained is the death of any one relay during any outage of a site.

## A drain during a partition

`ANeededSeat.HoldsUpADrainThoughAllTheSeatsThatItKnowsHaveRestarted` paid that cost with a single crash. c1 was cut off, and b1 took its seat. b2 drained, and was let go since a1 and b1 were a majority. Then a1 crashed.
b1 and c1 both lived and held the log, but c1 had no vote. At first I changed the story's timing, which hid the loss.

| Option | |
|---|---|
| Give a second relay only the seats of the known dead | A site's outage is silent, so nearly all the gain would go. |
| Hold the drain until the cut heals | No relay could restart during a site's outage. |
| **The dropped seat takes the leaver's place** | Built. At worst it is dead, as the leaver would have been. The model's `ANY_CHANGE` already lets a former member return. |

Only the authority that dropped the seat remembers it, so after a takeover or a handoff the leaver goes as before.

## The pairs' rules

Pairs are left only where two relays are all that is in reach. That includes the tutorial's mesh at every restart, so the third seat in one step, the search for it without a lease, and the bequest stay: each saves matches there. [The model](model-of-seating.md) now has them.

The rules for a pair's handoff are gone, with the wait for a record newer than the decision ([F207](F207-pair-hands-off-to-the-dead.md)). A pair takes its third first. A drain gained nothing by the handoff, since neither relay of a pair can leave.
A troubled or overloaded authority now keeps a pair until a third relay is back. An authority whose state is wrong still hands off, as it cannot play, and a death in that round trip loses the match.

## Drains take turns

Two relays that are each in a pair waited for each other's restart. Now a relay whose drain is held up, and which sees an earlier drain, accepts seats. An authority asks it only if the group's earliest leaver could not otherwise leave a majority. Seats move only to later turns, so this ends.

- *Not begin a drain until the earlier one has ended* was the simpler rule. It makes a mesh that is stopped at once stop one relay at a time, and one stuck drain holds up all others.
- *Always accept while draining* has a race: the control plane exits on its shards' last reports, and a seat taken since could be the one on whose strength another was let go. So the control plane says when shards may accept, and judges only reports from after it has said that they may not.

## The limit, and why no design removes it

*Claim.* Let only two relays, A and B, be in reach of a match, while a third, C, is out. If the match goes on acknowledging inputs, no protocol in which a restarted relay knows nothing for certain of its past can keep promises 1 and 3,
and also resume after the silent death of either A or B once C is back.

*Argument.* Suppose that one does.

1. In run 1, B dies and C starts. A and C resume, and acknowledge an input x.
2. In run 2, A dies and C starts. B and C resume, without x.
3. In run 3, B is only cut off. C starts, and to A and C this is run 1, so x is acknowledged. Then A is cut off, and C restarts and meets B. To them this is run 2. They confirm x's tick without x.

| Way out | Why not |
|---|---|
| C keeps its vote on disk. | A disk may come back empty or from a backup, and no answer may then be wrong. C cannot tell the copy made before run 3's vote from the real one. |
| Stop play while only two relays are up. | Every restart would freeze every match, against promise 5. |
| Hold the drain until its matches end. | It does nothing for a crash, and exposed four times as much play ([K3](K3-drain-gave-up-on-a-seat.md#waiting-tried)). |
| Ask the players. | Those who know of x may be cut off with A, and players are not trusted. |
| Ask an entry relay, or a store outside. | That is a fourth machine, which may as well hold a seat. |

The argument shows that *one* of the two silent deaths must lose the match. A pair comes near that bound. The product loses more than it must in two cases: a pair's authority waits only 3 s for a third relay, and three seats of which one has gone outlive neither death.
Shrinking those to a pair would narrow the limit and not remove it, and would forbid their handoffs for as long as a relay is down.
