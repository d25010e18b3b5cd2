# One judge of health for each pair of shards

**Problem.** Release 0.2.1 ran Raft for each match, with a pre-vote, ranks, a lease in every record, and a rule for each seed that had failed
([failover-time.md](failover-time.md), [overload.md](overload.md)). `group/` and `shard/` had 84 named durations, a follower had 14 loose
fields, and one death cost 20 vote messages a match. The gap had not moved since the first release: 195 ms at the median, and 250 to 320 at
p99. A lease could not be shorter, because one match hears from its authority only every 17 to 50 ms, and learns nothing from the
thousands beside it.

## What was built, and what was passed over

**Terms, and not per-match leases that ride on the pair.** The first sketch had an acknowledgement mean "I am bound by the pair's support as it
stands now". That needs no term, but a match whose ticks are late or slow then loses its lease while its shard is healthy, and so needs heartbeats
again. With terms, a pledge lasts until the standby ends the term. Ending it for one match costs the others five bytes each.

**A doubt first, then an unasked vote.** Viewstamped Replication pushes its vote to the next in line, which saves half a round trip over asking. But a
vote fences the old authority, so a standby that is cut off alone would depose it on its return. Three ways round that were weighed:

| Option | |
|---|---|
| A vote that the candidate can give back | It needs a new safety rule, and two seats that stall in turn would still hold an election |
| Pulses that list the peers their sender suspects | Standbys would have to pulse each other all the time, and a match that hangs alone still needs a message |
| A doubt that binds nobody, sent before support ends (built) | It is off the critical path, and shows who is alive and able |

An early doubt counts only if it met the receiver's own. Otherwise, with one standby cut off for good, a single lost datagram at the other would
start a takeover after half the support.

**The epoch does not name the candidate.** Tying epoch numbers to positions in the seating rules out split votes only while everybody has the same
seating. On paper, two seats whose seatings differed in order voted for each other in every round, for ever. Each doubt now carries its sender's own
claim, and everybody takes the least.

**Deafness is a flag, and not the age of an echo.** The design asked for support only against a recent echo. With "recent" as short as the support, a
relay whose link has just filled is deposed, since its echoes age by the queue. So a shard says when it is not hearing the other, and the echo only has to be
within the longest margin.

**A release names a head.** The handoff record is gone. A handoff, a deposition and a death all end in the same release.

## The notice of death

| How the watcher learns | |
|---|---|
| `pidfd`, or a pipe that closes | By the kernel's source, both come after the address space has been freed. Not built |
| A robust mutex for each shard (built) | The kernel gives it up as the thread exits, before that, and it is exact for the one thread that could publish |

The notice names an epoch and a seat's token, and not a process. Both belong to one run, so no incarnation number is needed for safety. The watcher sends
from a port of its own: holding the relay's socket for 40 ms would make a quick restart fail.

## The joint step

Adding a seat and then removing one made a group four wide, and it needed three. Eight runs that killed a standby and then its replacement lost 20 matches
that had two seats left. Swapping in one record is unsafe: the model finds two authorities in 216 states. With the joint step, a match that moves to a
better site no longer has a fourth seat there. The newcomer takes the worst standby's place, or the authority's own if they share a site.

## A bad line

The case that 0.2.1 still missed is an authority whose line loses 19.9% in bursts of five, and stalls for 50 to 600 ms every second on each path by itself. These
are runs of 3 s in which some player waited a second, for seats 45 to 75 ms apart at 30 Hz, and for seats and rates that were drawn.

| | Wide, of 3,000 | Drawn, of 3,000 | Moves in 200 matches of 20 s on a backbone that loses 5% |
|---|---|---|---|
| 0.2.1, from its own journal, scaled from 5,000 | 5 | 8 | about 4 |
| As first written (b168a39) | 47 | 20 | 5 |
| A trunk counts as poor while it is silent, and loss is judged against the usual | 8 | 2 | 5 |
| The margin for silences stops at 200 ms | 3 | 3 | 5 |
| Leave at any sudden loss, without waiting for harm (lost) | 5 | 3 | 44 |
| Without that, and with the three cures below; no cap | 1 | 0 | 5 |
| The same with the cap (built, at 250 ms) | 0 | 0 | 5 |

I expected the rest to be a matter of thresholds. The traces showed three faults of the election itself:

- A doubt that a stall had held up counted in a later epoch. The former authority made a quorum of it and deposed a successor that was serving.
- When the release reached one standby and not the other, they voted for each other, and both waited out the round.
- After such a round every seat had had a turn, so the one on the bad line won again by rank.

A fourth was found by a unit test: the margin grew with the age of a deaf peer's echo, twice as fast as time passed, so that peer was never lost.

## What the model found

The model came before the code, but its first cases let only two seats stand. With all four standing, it found two authorities in one epoch. A recruit that had
entered the epoch by an append still had its vote. It gave it to the candidate that had lost, which fetched the winner's change of seats and won again under the
new ones. Raft is safe from this only because its candidates never fetch. The code already cast no vote in an epoch that it had entered. The model now has that
rule, and `VOTE_AFTER_APPEND` keeps the finding. Three wrong rules had been "caught" by this same run. Two were caught again for their own reasons. The third, a change
of seats before the authority serves, was not caught in five minutes of search. Its case is gone, and the code keeps the rule.

## The old rules, one by one

Each of 26 special rules was taken out of 0.2.1 in turn, and the group's tests and the stories were run. This was done after the new code had replaced them,
and not before, as it should have been. The new design passes every test named here, but for one that drove the old pre-vote by hand and has a successor.

| Rule | Fails without it | In the new design |
|---|---|---|
| The pre-vote inside the lease | `Loss.AppendsThatDoNotFitHoldBackNoElection` | Early doubts |
| Waivers and calls | `Lease.IsReleasedByAnAuthorityThatCanSendButNotHear` | The deaf flag |
| Appends that leave a gap renew no lease | `Loss.AppendsThatDoNotFitHoldBackNoElection` | The deaf flag, and progress |
| Repeated farewells | `Loss.AHandoffOutlastsABurst` | Every message of an election is repeated, and carries the release |
| A loser starts again at once | `Loss.ACandidateThatAllRefuseMakesWayAtOnce` | No vote is refused |
| Shunning a late authority | `Silence.ThatEndsInTheMidstOfAnElectionCostsNoSecondOne` (new) | The successor fetches |
| Shunning for one round only | `Loss.ACandidateThatCannotWinKeepsAVoterFromItsAuthorityForOneRound` | Nobody is shunned |
| One that makes way claims no rank | `Loss.AnAuthorityThatLeavesABadLineLetsItsOnlyStandbyWin` | It has had its turn |
| A deposed authority's 2 s handicap | `BadLine.ThatLosesAFifthInBurstsCostsNobodyASecond` | The same |
| Rank after a dead heir | `Resumed.AHandoffToAnHeirThatHasJustDiedCostsNoMoreThanATakeover` | The heir is doubted like any authority |
| Giving way among those that insist | `Resumed.WhenTwoCandidatesStandInStepAndEveryVoteIsNeeded` | Everybody chooses the same seat |
| The lease stretches | `Overload.ThreadsThatWaitForACoreAreNotTakenForDead` | The margin |
| Leaving a bad line | `Resumed.AfterAnAuthorityWhoseLinkLosesAThirdOfItsDatagrams` | Kept, by the pair's loss |
| The good moment; a first append that repeats; repeats after a gap | A test each | Kept |
| Leaving when far behind | `Trouble.AnAuthorityThatFallsFarBehind…` (new), in the new code too | Kept |
| Frames stand alone on a poor line | Nothing, but the median wait on a bad line rises from 358 to 469 ms | Kept |
| First signs of a bad line; the standbys must be a majority; patience after a stall of its own | Nothing, though stories were written for each | Kept |
| A winner's first lease; doubling after a failed epoch; five leases without one; standing aside; a lagging standby's patience | Nothing | Gone |

## What long sweeps found

Three faults of the election showed only about once in 30,000 seeds, all around a change of seats that one seat had missed.

| Fault | Cure |
|---|---|
| A recruit that had missed its own seating was dismissed as a stranger by the seats whose quorum needed it | Nobody in the newest seating is dismissed, committed or not |
| A seat that had missed a whole change answered its new peer's doubts once, and that answer was lost | Doubts are repeated to whoever has written, member or not |
| An authority that woke from a long pause let a draining seat go, counting on one that had died meanwhile | A standby is caught up only if what it last acknowledged is recent |

A fourth lost an input its tick. It had reached a seat that was then dismissed, and the same relay's next seat took over. Kept inputs now
outlast a seat. Only seed 2155321 at e85b774 shows this one; it has no story.

## The two designs side by side

| | 0.2.1 | Support and succession |
|---|---|---|
| Named durations | 84 | 20 |
| Who judges a peer | Each match, with eight detectors | Each pair of shards, once |
| Ways to pick an heir | Four | One |
| Frames after a crash, p99 | Not measured; a crash was a silent death | 67 to 68 ms |
| Verdicts after a silent death, p99 | 204 to 214 ms | 147 to 158 ms |
| Gap after a silent death, p99 | 249 to 268 ms | 210 to 226 ms |
| Gap at a handoff, p99 | 84 to 117 ms | 79 to 90 ms |
| Trunk bytes a match-second in that trial | 12.5 to 12.9 kB | 14.7 to 17.2 kB |

The times are from `failover.toml` and `crashes.toml` on a quiet machine, three seeds each, at 8fa1c15. The trunk bytes include the
congestion controller's receipts and probes. Short support has one cost that I did not foresee: [a hung game](a-hang-outlasts-support.md)
outlasts it, and has to be vouched for. False takeovers were to be counted on 24 real machines beside 0.2.1, but no machines could be had. No trial on one machine
had any, but for one in which a relay was squeezed for a second, which had 13.
