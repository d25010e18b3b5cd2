# The simulator

## Where to watch from

The checker sees what bots see: hashes, of the frames that arrive, at about the right time. A simulator that only ran the
checker would miss a stale frame that a client drops, and would need 50 ms of slack at the window's edge.

Hooks in the shard would be exact, but they are test switches in the relay, and they report what the code believes. So a
wiretap derives the links' keys from the handshakes and decodes every frame as it is sent, lost or not. The game's views
carry receipts, which makes "does this state hold that input" a look-up. The window is checked to half a millisecond.

## Stopping a thread in mid-call

A lease bug lives between reading the clock and sending. To pause there, `ShardHost::now()` runs the event loop itself until
the pause is over, with the shard's frames still on the stack. That needs no threads or coroutines, and nothing for the
sanitizers to trip on. The price is that pauses nest last in, first out. At first a 1 s pause was stretched to 7 s by one
that began inside it, and five seeds in 8,000 blamed the relays for that. Now one thread at a time stops in mid-call; any
number can pause between turns.

## Knowing when play must go on

Safety needs no knowledge of the group. "Play resumes whenever a majority can talk" does.

1. I first took the seats from the authority's reports. They name the committed seating, but a seating counts as soon as
   it is in a log. One seed in 2,000 lost a seat and then its half-seated replacement, leaving two of four. The watchdog
   called that a livelock.
2. Now it overhears seatings and seat tokens on the trunks, and wants a majority of every seating that may be in force.
   A seed cost 13 ms before and after.

That exact knowledge is what found the dead voter below.

The 1 s bound is promise 5's: one failure. Three seeds in some 54,000 broke it with a lossy link that never failed, or with two
of five relays going deaf together (1.00 to 1.02 s when the watchdog spoke). I judged those to be outside the promise, and
they are held to the 5 s bound. That is a choice about the oracle, made after seeing the failures.

## Faults

Each seed leaves out 60% of the kinds of fault, so that the rest pile up. Nearly half of the spans are 100 to 450 ms, around the lease.
Reports of births, elections, seat changes and endings set off ambushes a few milliseconds later.

The wrong rules were the test of this mix. Eight of nine were caught at once. "A record touches only its own tick" was not, by
2,000 seeds or by my first two stories: players' inputs for the skipped ticks touch those ticks anyway and close the gate. It
takes an authority that hears no player, is heard by no standby, and pauses for longer than the window but less than its
lease. That is now a story, and a kind of fault.

## What it found

No seed has broken promises 1 to 4 in the relay or the client. Every bug was in getting play going again.

| Bug | How rare | Fix |
|---|---|---|
| An authority that can send but not hear stood for election at once. The standbys deferred to it for a round, and then split the vote: over 1 s | 1 in 8,000 seeds | It insists from the start, and nobody defers to one that insists |
| An authority that woke in mid-election made a voter's log longer than the candidate's: two elections, over 1 s | 1 in 8,000 | A seat whose lease is over, and which has backed a candidate, ignores it |
| A client trusted its link to a standby that had restarted, and lost 200 ms of inputs after a takeover there | 1 in 8,000 | It asks every seat when the route changes |
| Proven links of a dead client outranked a new client's, whose second interface then evicted its first: 1.1 s to rejoin | 1 in 24,000 | A replaced client's links go first |
| Two homes of four told players that a match was presumed lost, while the other side saved it | 1 in 24,000 | Players are told only on the word of a majority of homes |
| Two candidates split every vote for 20 s. Rounds had random lengths, but a candidate slept until it was time to ask again, every 200 ms, which rounded the randomness away | 1 in 30,000 | It wakes when its round ends |
| An authority on a link with 48% loss heard enough to stay in office, but never in time to hold a lease: no frame for 5 s beside a healthy majority | 1 in 30,000 | It steps down after five leases without one. My first fix measured from the lease's end, and failed its story: that end kept advancing, always just in the past |
| Two former authorities with far seats deposed each other for 20 epochs, each just before the other's first record could commit | 1 in 20,000 | A seat stands aside once for an election that is under way, even one that it votes against |
| A dismissal crossed a new invitation to the same seat. The seat answered, died, and was then made a voter; the group called itself whole, and one crash lost the match | 2 in 40,000 | A seat that is invited again ignores dismissals for 3 s |
| After one failed election every candidate insists, which left only random timers. Far apart, they split the vote for 5 s | 2 in 200,000 | The worse by rank gives way, once in each epoch |
| A join was always answered down the direct path, so a newcomer never got in while the authority was mute toward players | 1 in 200,000 | A repeated join is answered the way it came |
| A match was handed back to its best site while that site's link had 300 ms of jitter: no play for 5 s | 1 in 200,000 | A successor must have missed no append for 500 ms |

## The long sweeps

| Commit | Seeds | Failed | Of which |
|---|---|---|---|
| 31fb3a0 | 1 to 200,000 | 7 | All the simulator's own: below |
| fd1966f | 200,001 to 400,000 | 4 | Split votes (2), the join, and the limping authority |
| 7c1b389 | 1 to 200,000 | 1 | The handback |
| ad8b117 | 1 to 200,000 | 0 | |

Each fix changes the runs that it touches, so a clean sweep does not mean that no stall is left. They have been turning up
at about one in 100,000 seeds.

The seven: twice the auditor's idea of when a tick was due ran late, because frames were gated and inputs had come first by
another path; it now also reads the authority's records. Three times an heir took office at the final tick, where the head stands
still and so its clock means nothing; inputs that it refused were over 150 ms late by the clock on which the tick had been due,
and such epochs are now left out. Once a ticket named only relays that had since drained. Once a draining seat had been let go.

Seed 20425489 was the first kind again. Its authority was starved from the moment that the tickets were issued, and the auditor had not
been given the records of the birth, which alone left on time. It is now.

## Fixed later

An authority on a link with 31% loss holds a lease often enough to escape the rule of five leases, and limps on (seed
354836). Asking for 40 ms of lease in hand did not move it, and I took that out. Stepping down whenever the lease is held
under half the time would, but an overloaded authority looks the same, and a takeover is the last thing that it needs. The
cure is probably a handoff to a standby whose own links are sound, which needs standbys to report on each other. It did not: see
`overload.md`, which also holds more faults to the second.

## A healing that left a relay asleep

Seed 5627 of the spectators' storm, the only failure in 6,000, "kept its majority, but has no result". Two things were wrong.

- Healing called a 66 s pause ended without waking the relay. The sweeps wait for passing faults, so only stories met it. My first
  cure woke every thread, also one that was still at work; its datagrams overtook its earlier ones, and the wiretap took that
  for a nonce used twice (seed 3746).
- The sleeper was needed only because another seat had drained away while the authority was cut off. A seat that had heard nothing
  for a second did not count as held, so its relay left with the deciding vote. No check saw it, since a relay that has exited
  counts as dead. Such a seat now holds up a drain, and the watchdog looks at every exit: see [drains.md](drains.md).

## A disk that knew of a match only by its result

Seed 30016177 said that the feed had missed a lost match. Two homes had noted its birth, one of them had then stored its result,
which takes the note's place, and both disks were emptied within 10 ms. The feed does not promise that case, and the check already
excused two emptied disks, but it had counted only notes. It now counts results too, and excuses nothing while any disk has either.

## A lead that dated the wrong arrival

Seeds 30080610 and 30148992 convicted inputs that had come 146 and 124 ms late. By the authority's own clock they were 180 and 160.
The auditor dates a tick from an input's direct arrival and the lead that a frame reports for it, and a copy that a standby passed on had
come first. Ordinarily a prompt frame or record corrects that, but these authorities were starved from their first moment. Ignoring such
leads cured it, and left 3% of arrivals unjudged. Instead the auditor now allows for exactly as much as the copy could have gained, and judges
the same arrivals as before.

## What the mock mesh shares with it

`lab/mock_mesh` had an event heap of its own, and now runs on the simulator's `Timeline`. Its network stays apart. The simulator's names a machine
in one byte and keeps a shaped path for each pair, which would be a million for the mock's thousand relays. Sharing only the `Shaper` was tried. It
replaced two lines with as many, and drew other jitter in every test of the control plane, in one of which a full mesh then reached 0.785 against a limit of 0.77.

A second look, for 0.4, counted the lines. The mock's whole network is `MockMesh::carry`, which has twelve. To use the simulator's, it would need wider
node numbers, a host and a link for each pair, and its plain fault flags turned into nested cuts. That is more code, so it was not built.
