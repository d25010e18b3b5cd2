# A second checker that knows only the promises

## The problem

The lab's checker and the simulator were written beside the relay, and can share its mistakes. The audit had to judge real
processes from outside, with no hook in the relay and no knowledge of its code: only views, verdicts, API answers and exit statuses.

## Making a state testify

These were weighed on paper; only the last was built.

| A view holds | Why not, or why |
|---|---|
| One running hash of all inputs | Says that a state is wrong, but not how, and a provisional state rightly holds inputs that later vanish |
| The last N ticks | After an outage the head jumps further than any fixed N, and the record has holes |
| The last N inputs of each player | Applied ticks do not rise with seq, since a moved input lands after its successors. Joins need another list |
| **The last N marks, and a sum of all** | No holes: unseen marks are bounded by the 64 open inputs of each player, however long the outage |

The digest is a sum of hashes, not a chain, so that it can be undone. The recorder takes marks off a view until it meets a digest
that it knows, and so stores a 6 KB view as one node number. "Where do two states first differ" is then a walk to their common
ancestor, and promises 1, 3 and 4 are each a few lines on top of it.

## Judging time without the relay's clock

"Published afterwards" cannot be read from arrival times: a frame that passed its lease check may wait in a paused process or on a
trunk. The audit uses only orders that cannot be wrong: (epoch, number), and the fact that a frame is later than any input in it.
The window is judged the same way, between bounds that come from on-time verdicts and from frames. In a short run that decided about a
third of the inputs (25,227 inside and 7,499 outside, of 108,879), and the rest are left to the weaker `verdict-has-grounds`.

## What it found

| Finding | Evidence | Outcome |
|---|---|---|
| `tw_confirmed.final` never came if the last tick had been confirmed before the match was known to end | 417 matches in the first dozen seeds, with no fault needed | Fixed in the relay |
| A voluntary handoff that met one paused standby stopped play for 1,723 ms, on trunks of up to 140 ms | Once in 24 seeds | Not seen in 88 runs after handoffs were reworked. The cause was not confirmed |
| On three sites a drain kept its standby seats until their matches ended | 12 s to over 40 s, against under 3 s in all 53 drains with a spare site | Fixed: the seat is released |
| A result that had been saved for 30 s was answered once with `presumed_lost`, while all disks but one were full | Once in 340,496 answers about saved matches (seed 16, `--episodes 12`). It was readable before and after | A home that could not read its disk had counted as one without a copy. Fixed in 38c470f, on the evidence of a unit test: the seed seldom shows it |

After the first three were dealt with, 88 runs (seeds 16, 19, 64 to 93, 200 to 234, 304 to 323, and 402 with 100 matches at once) held
17,768 matches, 22.3 million verdicts, 22.1 million frames, 8,758 changes of authority and 17,113 results, through 596 single faults, 460
double faults and 88 blackouts. The last row was their only finding. The longest wait after a single fault was 684 ms.

It was repeated at 2a04bcd on seed 16 and on 16 new ones (5001 to 5016, `--episodes 12`): 3,389 matches, 4.2 million verdicts, 1,767
changes of authority and 3,250 results, through 112 single faults, 92 double faults and 17 blackouts. Promises 1 to 4 held, and no result
was lost, changed or denied. **Seed 5003 broke the second:** 21 matches stopped together for 2.3 to 3.2 s, while one of three sites had
drained and the load average was 49 on 32 cores. Measured stalls cover 1.6 s of that, but none falls in its first 1.1 s. Some of the
audit's own players stood still for 0.55 s then, so a starved relay thread is the likely cause. That was not established, and the seed was
not run again. The three seeds that ran beside it also met stalls, and stalls excused 312 waits in all. The other 13 seeds met none, and their longest
wait was 514 ms.

## Where the audit itself was wrong

- **A check that never ran.** `none-is-dropped` excused any client that closed within 3 s of a fault, and faults are 2.5 s apart.
  It showed only because the report counts how often each check is applied. Using the documented excuse in its place (frames have
  stopped for 2 s) made it run, and the same change exposed the missing final flag.
- **A starved machine.** With a load average of 60 on 32 cores, four runs at once showed waits of 1 to 12 s and `no_room`, with relays
  reporting their peers down. Promises 1, 3 and 4 held in them, and no result was lost.
  The trunk proxy now measures its own stalls and they are judged as what they are, a delay
  of every trunk. Raising the limit of one second would have hidden the handoff above.
- **That excuse was too wide.** At first any stall gave the waits that it touched 5 s, so a lapse of 100 ms could have hidden the
  handoff above, and nothing counted them. The lab likewise dropped a failover that came near a lapse, uncounted. In both the second
  now begins again at the stall's end, and what that excuses is counted.
- **Any datagram is not the input.** One input seemed to arrive at 146 ms and still be moved. Its client was in an alarm, and had sent
  the authority some datagram at that moment, but nothing showed that it was the input. Only a datagram long enough to hold inputs now counts.
- **Assumed: the first run would find many faults.** Promises 1 to 4 held from the first run on, which is why each check has a forgery:
  silence from a checker means nothing until it has been seen to speak.

## The second round: spectators, orders, recordings, the feed, retention and AF_XDP

Tracer now marks commands and orders too, so they are judged by the same history. A spectator's view is one more node of the tree, and
the newest input in it dates it, which gives the delay a bound that needs no relay's clock. Recordings go through `tidewater replay`.

**Seeing a stale frame.** A client drops frames of an older epoch, so an honest player cannot show that the lease works. One player of
each match is now blinkered during an ambush: it hears only the old authority, and its socket's timestamps say when each frame came.
The first AF_XDP runs proved nothing, as the veth's `xdp_tx` counter showed: frames wait for arriving packets only in a shard that gets 24,000
datagrams a second. A hundred matches on one relay would have made the audit the bottleneck, so `--throng` sends junk, and the report counts
the exchanges. With the deadline test cut out of the XDP program, seed 7023 then showed a frame 455 ms after its successor's first.

| Finding | Evidence | Outcome |
|---|---|---|
| An expired result came back | 4 matches in seed 7001, on both back ends: `410` from three relays, then `200` for good once the retention was removed. It was called expired by the clock, up to a second before its row was emptied | Fixed in 1b0cf8e |
| One lost disk destroyed recordings while no relay said that it was mending | 5 recordings in seed 7015 and 19 in 7031, each after an earlier restart on a corrupt disk. That relay vouched for pieces that it had not read, and its holes were exactly where the downloads broke off | Fixed in 5238814. Both seeds then passed |
| Recordings were lost with every piece on two disks | 9, in seeds 9001, 9003 and 9109: the mark of the end was on neither. The mender sent that mark 2 s after the pieces, having said that it was done, and the other disk was lost in between | Fixed in cfda76e. Each seed was run once more, at 4d83d6a, and passed |
| A look-up lists a seat with no name | Once, in seed 9001, as its relay left the mesh file | Fixed for standbys in 7b5958a. The check of sites passed over such a seat for a time, and now fails on it again |
| `sites` that names a site which has just left the mesh file is a `400` | 8 creations in seeds 7002 to 7015 | Left: the message names the cause. The audit allows it only while a site is out |
| After any home restarts, a short recording is `not_finished` for 30 s before it is `recording_incomplete` | Seed 7004 | Left: it is never served. The audit takes either |
| Results expire up to a second early | Homes count whole seconds | Left, and the audit allows that second |
| A result expired over 2.6 s late | Once, in seed 7001 after the fix above. One home's disk was full as it was saved, and another stored it 3 s after the first | Left: each home counts from its own copy. After such a fault the audit counts from the fault's end |
| During an upgrade, old and new relays give different bytes for one result | New ones add `kicked` and `former_players` | Replies may gain keys. In an upgrade the audit allows added keys and nothing else |

The last six were first reported as broken by checks of this round, and the checks were then narrowed to what the docs promise.

## The run at 012e83d

At commit 012e83d, on 22 shared cores of a Xeon with a load average of 23 to 35, and with the default 24 matches and 10 episodes.

| | Sockets | AF_XDP on veth |
|---|---|---|
| Seeds | 9000 to 9007, the last two with `--throng` | 9104 to 9110, all but the last with `--throng` |
| Single faults, double faults, starvations, blackouts | 81, 39, 16, 8 | 78, 27, 14, 7 |
| Matches, results, changes of authority | 1,922, 1,862, 967 | 1,667, 1,627, 712 |
| Inputs with a verdict, frames | 2,380,999, 2,337,504 | 2,013,650, 1,947,366 |
| Commands, orders | 56,176, 13,327 | 47,555, 11,374 |
| States shown to spectators, recordings replayed | 314,547, 5,757 | 249,768, 5,146 |
| Datagrams sent in the buffers of arriving packets | | 736,836 |
| Stale frames, stalls | 0, 0 | 0, 0 |
| The longest wait after a single fault | 687 ms | 658 ms |
| Broken | `recording-is-whole`, for 7 matches | `recording-is-whole`, for 2 |

Each match without a result fell silent in a blackout or another episode that may lose it. The nine recordings lost the mark of their end when two disks were
lost within 7 s, and one look-up listed a seat without a name, which `seats-keep-to-their-sites` caught. Both are fixed. Their three seeds
(9001, 9003 and 9109) passed at 4d83d6a, and the others were not run again.

Two meshes were upgraded from the first release (6fa9d79) under that release's clients: seed 9201 on sockets with 60 matches at once, and seed
9209 on AF_XDP with faults while the releases were mixed. Every check held, for 407 matches. Four of the old `results.db` files, with 315
rows, were then opened by a new relay with no peer to repair from, and every row was as before.

## The run at 6820019

At commit 6820019, with the default 24 matches and 10 episodes. Each seed ran once, six at a time, on 32 shared cores of a Xeon
whose load average rose from 7 to 93. **One seed of the 17 failed.**

| | Sockets | AF_XDP on veth |
|---|---|---|
| Seeds | 12000 to 12007, the last two with `--throng` | 12104 to 12110, all but the last with `--throng` |
| Single faults, double faults, starvations, blackouts | 84, 36, 16, 8 | 68, 37, 14, 7 |
| Matches, results, changes of authority | 2,127, 2,078, 828 | 1,775, 1,728, 838 |
| Inputs with a verdict, frames | 2,652,201, 2,600,314 | 2,191,157, 2,142,690 |
| Commands, orders | 61,819, 14,303 | 51,028, 12,359 |
| States shown to spectators, recordings replayed | 340,175, 6,402 | 274,223, 5,233 |
| Datagrams sent in the buffers of arriving packets | | 581,076 |
| Stale frames, stalls, waits that a stall excused | 0, 7, 0 | 0, 2, 0 |
| The longest wait after a single fault | 739 ms | 750 ms |
| Broken | `relays-exit-only-when-asked`, once | Nothing |

Each match without a result fell silent in a blackout or another episode that may lose it.

In seed 12002 two of five relays were drained together, and neither had exited after the 40 s that the audit allows. All 376 matches of
that seed were saved. The likely cause is a match that was limited to three sites and needed both seats for its majority, so that
both drains waited for its end.

Two meshes were upgraded from the first release (6fa9d79) under that release's clients: seed 12201 on sockets with 60 matches at once, and seed
12209 on AF_XDP with faults while the releases were mixed. Every check held, for 411 matches. Four of the old `results.db` files, with 318
rows, were then opened by a new relay with no peer to repair from, and every row was as before.

## Two drains that waited for each other

In that run no recording was short without cause. Its one finding
was in seed 12002: sites d and c were drained 82 ms apart, handed off their matches within 1.5 s, and then both stayed up. The audit
killed d after 41 s, and c exited 0.6 s after d had restarted.

My first suspect was the new wait of 15 s for a group that is cut apart (a5f8f33). But a story with a match limited to three sites, two of
which drain, behaves as the seed did with that change and without it: play goes on, both relays are up after 41 s, and the second exits 0.12 to
0.2 s after the first returns. With no limit on sites both exit. The two seats are the majority and have nowhere to go, so waiting is the safe choice.

The audit's matches are short, but a creation that fails in a fault can leave one that nobody joins. At least five such matches lived through
the whole wait. That run kept no match's record and its disks are gone, so which of them held the two seats cannot be known.

The audit now asks every authority, twice a second in a drain, which matches have a seat on the draining relay, and it provokes the case in every seed.

| Seed | Drained together | What held them | The first exited |
|---|---|---|---|
| 12002, its added last episode | e and a, at 76.8 s | lobby-267, made for the purpose: empty, and limited to e, a and b. It expired at 137.249 s | 137.251 s |
| 20001 | e and a, at 72.6 s | The same kind, ended at 97.68 s. Also lobby-145, which **a failed creation had left behind**, limited to those three sites | 97.78 s |
| 20007, two relays a site | Sites a and b, at 71.2 s | lobby-4, abandoned and limited to a, b and c. It was saved at 131.6 s | 132.2 s |

Matches with two other sites to stand on held nothing up: lobby-63 of seed 20001 still had its seat when the relay left. The drains of d and c in seed
12002 took under 3 s this time, since a seed does not fix the matches. So the mechanism is shown, and that it was the cause on that day is an inference.

The old check gave every drain 40 s. No page promises that, and here the relays could keep it only by leaving a match without a majority, or with one seat.
`drain-ends-unless-needed` gives 20 s, counted from when a named, live match last needed the seat. My first rule for "needs" was "fewer than two open
sites". Seed 20100 broke it with five seats: a match limited to four sites has four, and two are no majority. The rule now counts the majority.

## The third round: broken games, empty matches, rotation and several relays a site

| Finding | Evidence | Outcome |
|---|---|---|
| An empty match's 60 s begin again at every change of authority | They ended after up to 164 s. With three relays and no fault, a drain at 45 s made one last 106 s, beside one that lasted 61. A drain that such a match holds lasts as much longer | Fixed in ce2492d. Drains also wait less for each other now ([drains.md](drains.md)) |
| A vanished player's 5 s begin again with each authority | An abandoned match that moved twice outlived its limit | Fixed in b61886e |
| A spectator of a match that ends as `nondeterministic` is given an older state as the final one | Ten matches, in seeds 20100, 20103, 20107, 20203, 20204 and 20205. In one, tick 570 came with the view of tick 497 | Fixed in b6b1cf0 |
| A `recordings.db` with a damaged header is never replaced | Seed 20204: `unsupported file format` every 10 s until the disk was emptied, 167 s later. Mending never ended, and 22 downloads went unanswered for 4 s | Fixed in 8085a56 |
| When a game crashes, its players get no final state and no verdict for their open inputs, and close 2 s after the last frame | The client's docs allow that close. Spectators do get the final state | Left, and stated in the promises |
| A game that diverges plays on to `finished` unless its authority changes, and its spectators stand still | Two in seed 20007 waited 21 and 41 s | Left. The promises say that it plays on |

The first version held a crashed match to all of promise 1, and failed on inputs that were acknowledged for ticks after its last sealed one. The promises
say that it ends there, so those ticks are now left out, for such matches alone.

## The run at 793b4aa: a game that always diverges

At commit 793b4aa, with the default 24 matches and 10 episodes. Each seed ran once, all 18 at the same time, on 32 cores of an AMD EPYC
whose load average rose from 14 to 94. **Four seeds failed, each on one match whose game diverges between relays.**

| | Sockets | AF_XDP on veth |
|---|---|---|
| Seeds | 30000 to 30007, the last with `--throng` | 30104 to 30111, the first four with `--throng` |
| Seeds with two relays a site | 30004 to 30006 | 30108 to 30111 |
| Single faults, double faults, starvations, blackouts | 87, 41, 16, 8 | 79, 49, 16, 8 |
| Matches, results, changes of authority | 2,844, 2,791, 807 | 2,969, 2,910, 900 |
| Inputs with a verdict, frames | 3,347,142, 3,309,177 | 3,523,438, 3,487,725 |
| Orders, spectators | 19,351, 2,678 | 19,904, 2,722 |
| Datagrams sent in the buffers of arriving packets | | 594,153 |
| Stale frames, stalls, waits that a stall excused | 0, 4, 0 | 0, 0, 0 |
| The longest wait after a single fault | 2,137 ms, and 676 in the seeds that passed | 508 ms |
| Broken | `resumes-within-a-second`, twice | `drain-ends-unless-needed`, twice |

| Seed | What happened to the match |
|---|---|
| 30104, 30111 | A drain took 72 s, and 34 s. The draining relay had the only right state. It handed off to a standby that had just been reseeded, which diverged again and handed back, for over 300 and 600 epochs |
| 30003 | The only seat with the right state was paused. Play resumed when it woke, after 1,260 ms |
| 30005 | A drain handed the match, at its last tick, to a seat that had diverged. A player got no final state, and the result after 2,137 ms |

Every other check held, and every check held for the games that are sound or that crash. Each match without a result fell silent in a
blackout or another episode that may lose it.

Two meshes were upgraded from the first release (6fa9d79) under that release's clients: seed 30201 on sockets with 60 matches at once, and seed
30209 on AF_XDP with faults while the releases were mixed. Every check held, for 528 matches.

No check was changed, and no seed was run again. Tracer's flaw mixes the process id into every step, so a
reseeded standby calls itself fit until it replays one more tick. The simulator's glitch gets only one step wrong, so no story has such a seat.

| Finding | Evidence | Cause, from the logs and a reading of the code |
|---|---|---|
| A drain does not end while it leads such a match | Seed 30104: 72 s, to epoch 316. Seed 30111: 34 s, to epoch 630 | The draining relay hands off to a seat that only seems fit. Since 45b8e11 an unfit authority hands off even to a draining relay, so the match goes round, and no authority serves the 3 s after which it would end as `nondeterministic` |
| A player gets no final state | Seed 30005: the last confirmed tick was 518 of 519, and the result came 2,137 ms later | The same handoff, made as the match ended. The heir had diverged, and sent that player no frame |
| Play stops for as long as the one fit seat is paused | Seed 30003: 1,260 ms | Nobody else has the state. The promise of a second does not except such a game |

## The second of a game that diverges

38dc634 changed `resumes-within-a-second` for that game alone. A checker who wrote neither it nor the relay's fix (a2492fb) read it.

**The old check was wrong for seed 30003, and right for seed 30005.** The design lets no seat with a wrong state lead, and ends the match if none is fit,
but it does not say how soon. With the one fit seat paused, a relay could pass only by ending a match that was about to resume. In seed 30005 the
authority had not failed: it was draining, and gave the match away.

**The new check excuses more than it must.** `episode.ended` is not when the authority is back. It is when the whole fault has been undone and every relay is ready.

| It also excuses | Why that is too much |
|---|---|
| A wait in a drain, until the relay has exited and restarted | The authority is alive and owes play. Seed 30005 waited from 37.737 to 39.874 s in an episode that ended at 39.925 s, so **the new check would have passed that bug**. A drain also waits for this very match, so a frozen match puts off its own deadline, and only the check of drains bounds it |
| A fault of a standby or of a relay with no seat, and a full disk | The authority can play throughout |
| A fault before `flaw_tick` | The standbys still agree, so there is an heir |

What it excuses is counted as "waits of over a second that a stall explains", even with no stall, and no forgery tests the new rule. A check as strict as the promise
would excuse only a kill, pause or cut that struck the match's authority from `flaw_tick` on, and would count from the undoing of that fault.

**21038a9 reverted 38dc634**, so the audit again holds a game that diverges to the same second as any other.

## The run at a2492fb

At commit a2492fb, with the default 24 matches and 10 episodes (6 in the upgrade). Each seed ran once, all 14 at the same time, on 32 cores of an
AMD EPYC. **Three seeds failed, each on one empty match that lasted or held a drain too long.** Every check of the five promises held.

| | Sockets | AF_XDP on veth | Upgrade from 0.1, under its clients |
|---|---|---|---|
| Seeds | 30003, 30005, 31000 to 31004 | 30104, 30111, 31105 to 31108 | 31201 |
| With `--throng` | 31004 | 30104, 31105, 31106 | |
| With two relays a site | 30005, 31003 | 30111, 31107, 31108 | |
| Single faults, double faults, starvations, blackouts | 73, 39, 14, 7 | 59, 37, 12, 6 | 13, 2, 1, 1 |
| Matches, results, changes of authority | 2,595, 2,550, 788 | 2,073, 2,027, 686 | 227, 212, 129 |
| Inputs with a verdict, frames | 3,003,983, 2,958,441 | 2,438,155, 2,428,882 | 262,196, 260,074 |
| Orders, spectators | 16,339, 2,444 | 13,852, 1,986 | |
| Datagrams sent in the buffers of arriving packets | | 542,003 | |
| Stale frames, stalls, waits that were excused | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| The longest wait after a single fault | 729 ms | 566 ms | 284 ms |
| Broken | `drain-ends-unless-needed`, once | `drain-ends-unless-needed`, once | `empty-match-ends`, once |

| Seed | What happened |
|---|---|
| 30104, 31000 | A drain took 46 s, and 56 s. The relay led a match that nobody had joined and whose game diverges, so it had no heir and stayed until the match expired. [The promises](../docs/promises.md) then allowed that wait, and the check did not |
| 31201 | An abandoned match ended 4.5 s past the check's limit. It moved three times as its players timed out, and relays of 0.1 begin that count again at each move |

Each match without a result fell silent in a blackout or another episode that may lose it.

That run does not rest on 38dc634. Its longest wait after a single fault was 729 ms, so the old check would have held too. Seeds 30003, 30005
and 30111 passed, though a seed does not fix how faults meet matches. No check was changed for that run, and each seed ran once. It found these.

| Finding | Evidence | Cause |
|---|---|---|
| A drain waits for a diverging match, and the check allows it 20 s | Seed 30104: lobby-112 stayed in epoch 1. Seed 31000: lobby-232 stayed in epoch 3. Both were saved as `expired` at tick 3602 with no mark, and the relay left within 2 s of their last listing | The match no longer goes round, and a2492fb chose this wait. `needs_the_seat` counts only sites, so it knows nothing of a match without an heir. Both were probably left by creations that failed |
| In an upgrade, an abandoned match ends late | Seed 31201: the players of lobby-3 vanished at tick 96, and it ended at tick 4568 against a limit of 4296. Relays of 0.1 led it from 0.6, 7 and 10 s, until a drain at 14 s | By the logs and the code, each of those began the players' 5 s again. That is the defect of 0.1 which b61886e fixed |

## The run at deab8f1

Seeds 30104 and 31000 ran once on the fix for their drains, and passed. No check was changed, and no seed was run again.

| Finding | Evidence | Cause |
|---|---|---|
| A drain of two sites of three does not end | Seed 32003: relay-c was killed after 152 s with two seats. lobby-211 and lobby-244 expired at tick 3602, the second at 131 s, yet they were listed until 223 and 184 s. relay-a left 1 s after relay-c and relay-f were back. Seed 32107: relay-d was killed after 152 s, and lobby-312, on relay-d, relay-e and relay-f, was listed until 263 s | The matches were empty, and probably left by creations that failed. By the disks, their homes on both draining sites had left before they expired: relay-d and relay-f in seed 32003, relay-a and relay-e in seed 32107. One home cannot make a result durable, so each match kept its seats until another returned |
| A game that diverges waits for its authority | Seed 32003: lobby-192 waited 2,468 ms from 62.486 s. Its authority's site was cut off at 62.483 s for 2,352 ms | No other seat has the state. It is the case of seed 30003 again |

## The second of a game that diverges, again

**The check was wrong for seeds 30003 and 32003.** The design lets no seat with a wrong state lead, so nobody could have resumed those matches, and it does not say how
soon a match with no fit seat ends. The promises say 3 s. The record now has each relay's outages, and the second begins at the undoing of one only if it was a kill, a pause or
a cut from all other relays, of the match's authority, once that had published the flawed tick. A cut from players or from one site is no excuse, since the authority can still lead.

| It had been excused | Now |
|---|---|
| A diverging match could end as `nondeterministic` at any time | Only after 3 s of such an outage or 10 s of a drain, and it must play until then |
| Its spectators could wait for ever | They are owed the states before the flaw, and the result |
| A broken game could end at any tick before its flaw | It keeps every tick from before the window of a published head |
| A flawed match without a result counted as cut short | Only if it came within a takeover of its flaw |

Chance seldom strikes such an authority, so faults were aimed at one. They found two defects. The checks were written first, and the relay's code was then read for the causes.

| Finding | Evidence | Cause, from the activity and a reading of the code |
|---|---|---|
| A pause of 2 s ends the match, if a site is spare | Seeds 1 and 32000, on five and seven sites: no frame came again, and it ended as `nondeterministic`. On three sites (30003) it resumed | The unfit standby that wins the election reports the seat lost after 0.3 s and replaces it, so the one right seat is out of the group when it wakes |
| Players get that result 2 s after it is saved | Seed 32000: killed at 112.63 s, saved by 116.24 s, and closed at 118.11 s, which broke `resumes-when-healed` | The client counts its 2 s without frames from the news of the result, and not from the last frame |

Four of the new checks were wrong at first. A repeated order brought another key in seed 30003, across a swap of the secret from which tickets derive.
A result's `inputs` include the refused ones, which no page says. The time at which a match is first called saved
depends on when somebody asks, so a late ending now needs a `409` as evidence, or 2 s more. And a diverging game's spectator waited 6.1 s for the result, because each
relay sends it on and holds a result for 3 s. No time is promised for that, so it has 15 s where others have 5.

## Which other checks became looser

Every change since 6fa9d79 to a fault test or a checker was read against what it replaced.

| Change | Against the first release |
|---|---|
| A lapse adds its length, up to 1 s, to the 100 ms by which a deposed authority's frame may trail (ffcb1e2) | **Looser**, and what it excuses is not counted. Across machines every change of authority is filed as a lapse of 1 s (0aff27d), so there the slack is always 1.1 s. The simulator has no lapses, and the audit allows 1 ms |
| An authority in doubt counts no ticks (baeecb5) | The same if it is then deposed. It hid the outage of one that kept office, until 2c0fbfd counted those ticks as late |
| Limits on the delay of verdicts and confirmations follow the tick rate (115b076) | **Looser** by 33 ms at 30 Hz and 67 ms at 20. The same from 60 Hz |
| A site's load is read at a match's creation, not at its request (3f37277) | **Looser** in a surge: more sites count as full, so the limit on regret judges fewer choices |
| The simulator's second covers partitions, bad links and lossy trunks (6b6f513) | Stricter. Failures then took back part of the gain (b5e2c63, 296de56), and `docs/verification.md` lists what is left out |
| The simulator expects no play from a relay whose clock stands still (49091f5) | **Looser**, after a failure. The promises assume clocks that run within 3% of each other |
| A saved result that is presumed lost is a violation; the feed, commands and spectators are checked | Stricter. The feed's check then came to excuse a match that every disk had lost (012e83d) |
| Storms also starve relays, and a relay reads changed mesh files in order | The same rules. Every seed now draws other faults |
| The test of repair's cost waits 3 s for the feed's keepers first | The same bound on the same repair |
| Late bots act as of when they were due (3f37277) | The same: their waits count from the earlier time |
| The fleet's tests: `remember` in place of a hollow match (2a04bcd); one part runs beside its relay (cdd374c) | The same assertions, and three more |
| Healing wakes a paused relay and starts its clock (abdc8b3) | No check or limit changed, and the sweeps wait for pauses to end before they heal. **Milder** in the storms of the spectators' and the recordings' stories: the rare pause that outlasts the story is cut short, as other faults were. Both pass on their usual seeds with the old healing too. Seed 5627 gets its result with either this or the next change alone |
| A drain waits 15 s for a group that is cut apart (a5f8f33) | No check changed, and one of its two stories fails without it. A relay that has drained still counts as dead, so no sweep would notice one that left with the deciding vote |
| The audit passed over a seat with no name (1b333aa) | Restored |
| The audit's 40 s for a drain | Replaced, as above: half the time without a cause, and longer with one |
| The stories | Only additions |

The changes from d3eba2b to 793b4aa were read in the same way, by a checker who wrote none of them.

| Change | Against what it replaced |
|---|---|
| `drain-ends-unless-needed` (5cef512) | Stricter without a cause, at 20 s. **Looser** while a live match needs the seat, up to 150 s, as the operator's page allows. It lets every such seat wait, so only the stories hold drains to leaving in turn |
| The audit's excuses for a broken game (5cef512, 787c9cc) | As strict for every sound match. Two go beyond the promises: a match that ends as `nondeterministic` may drop acknowledged inputs for later ticks, and its spectators need never get the result. An empty match may be lost in any episode of its life that could lose it |
| The forged long drain (bc65014) | As strict. The limit is the same, and the forgery is now always 1 s over it |
| A deposed authority's frames, and `Deposed.*` (bb88290) | Stricter on one machine: 100 ms, and lapses add nothing. Across machines it is stricter where a cause shows, and **looser** where none does: a frame over 1.1 s late is counted, not convicted. The old rule also convicted queued frames |
| `Repair.ABrokenLinkBetweenTwoHomes...` (5074031) | As strict. A detour now reaches the other home, so that answer is asserted, and `unavailable` is asserted once it is cut off |
| The auditor sees the records of a birth (393ffeb) | As strict. They are more evidence of when a tick was due, and cannot date it too early |
| A result counts among what an emptied disk knew (2c657a7) | A little **looser**, since such a disk counts toward the two that excuse the feed. Stricter too, since a copy that survives now ends the excuse |
| A passed-on copy when a tick is dated (c41c93a) | **Looser** in an epoch whose every dating input reached another relay first, by the least such head start. That is not counted. Otherwise the same |
| `Pitfall.MassLeavingAndRejoining...` has 40 matches for 30 (ce2492d) | A heavier load under the same assertions. Its commit gives no reason, and it passes with 30 too |
| `Handoff.ToADeadHeir...` (45b8e11) | Stricter: 210 ms for 300, one election, and six cases for one |
| The simulator's check of a drain's deciding vote (165c6fc) | New, and so stricter. The drains' stories moved with their limits unchanged |

## The run at 111aa2b

Of 44 seeds, 47005 broke `broken-game-keeps-sealed-ticks`, and 47109 and 47314 could not finish. The 42 that finished held 17,806 matches and 5,839 changes of authority,
and no check of the five promises broke in them. The longest wait after a single fault, but for a diverging game's, was 976 ms.
No check was changed, and no seed was judged twice. Seeds 32000, 32003 and 32107, which had failed before, passed, though a
seed does not fix how faults meet matches. The 22 seeds from 47205 on were added to catch the failure of 47109 with the neighbour tables under watch.

**A successor that crashes at once seals nothing.** In seed 47005, what relay-a sent to other relays was cut at 40.898 s. It had confirmed tick 131 of lobby-288, and went on within its lease to head 147.
relay-d took over, stepped to the abort at tick 148, and ended the match at 131. The gate lets head 147 out only if the log is committed through tick 137, and by the design a successor seals
all of its log. But `Referee::simulate` replays to the new head before it seals, and `abort` takes the predecessor's seal. So at least six ticks that no correction could have touched are missing from the result.
The words of the promises hold, since the match ended at its last sealed tick and no later frame came. The design's rule for a takeover does not, so the check is right. That order is the same in 0.2.0. It was fixed in 9617b97.

**A relay that went dark was the audit's own network.** In seed 47109 relay-d came back after 44 s, lost every peer 3 s later, and heard them again after 41 s. My first suspect was the XDP program.

| Step | Evidence |
|---|---|
| The kernel's counters | ARP had failed on three machines of eleven. On each, a pincer had lasted about a minute |
| Flushing a relay's neighbours, in a run that was stopped after a few seconds | Its entry for the hub stayed `INCOMPLETE`, and its peers went down |
| The same namespaces with no relay and no XDP | `INCOMPLETE` with the inherited `arp_ignore` of 1, and `REACHABLE` with 0 |
| Seed 47314, under watch | relay-a's entry for the hub was `INCOMPLETE` in the 33 s for which it had no peer |

The hub's addresses are on its loopback, so with that setting it answers for none of them. A relay learns the hub's address only when the hub asks for the relay's. `Hosts` has
cleared the setting in the hub since 5dedca2. The same cause probably kept a relay of seed 47103 from its peers for 12 s. That seed passed, and the time counted as part of its fault.

## The changes from bf0acd3 to 111aa2b

A checker who wrote none of them read each against what it replaced.

| Change | Verdict |
|---|---|
| The second of a game that diverges (29a1134) | **Looser, and justified.** The design lets no wrong state lead, and the promises of 0.2.0 already gave that authority 3 s. The excuse has none of the three excesses of 38dc634, is counted apart, and is tested at its edges. The reason `nondeterministic` now needs a cause, which is stricter |
| `heirless-match-ends`, eased after a run (29a1134) | New. It holds the relay to 4 s only if somebody asks, and otherwise to 6 s. The client's delay of 2 s, which is the reason given for that, was fixed in ddb5ea4, so the allowance could shrink |
| A broken game's excuses (8e865ac) | Stricter throughout. The 15 s for a diverging game's spectator was chosen after a wait of 6.1 s was seen, but no time is promised, and there had been no limit |
| Eight more checks (cd199af) | Stricter. Taking refused inputs out of `inputs` is right, and the equality is still exact |
| `order-keeps-its-key`, eased after a run (cd199af) | New, and it excuses only a repeat across a swap of the secret. But the backend's page of 0.2.0 promised the same key with no exception, so **the promise was narrowed to fit the relay** (a846ed2) |
| Checks in any order (8ffd510) | The same. A creation that failed now skips four checks, and it has no clients for them to judge |
| Faults aimed at a diverging game's authority (1448968) | Stricter: two more faults a seed, and none fewer. If the look-up fails they strike relay-a without saying so. `heirless-match-ends` was applied 21 times in the first 21 runs that finished |
| A game that differs on every replay (111aa2b) | No check changed, but **the promise was narrowed**: such a match ends even if its authority is back within 3 s. The design allows it, since no seat is then fit. The audit has no such excuse |
| The simulator convicts "running" after "saved" (673dcef) | Stricter |
| A fleet's part avoids a relay whose call failed (63b0fdf) | No check or limit changed, and any relay may answer for any match. **Milder**: a relay that fails calls is not asked for 10 s, so its wrong answers would be seen less often, and the avoiding is not counted. It has no test. Trials on one machine are unchanged |
| The mock ranks heirs when a seat is added (50ddde4) | Justified: `Steward` does so too. The launch test keeps its limits, and a test was added. The better peak in `docs/mesh.md` comes at least partly from this change to the mock, and the placer was not changed |
| `ARevokedTokenStopsWorking...` (b9200bf) | It waits 60 s for the reload where it waited about 1 s, and now asserts that it came. The refusal must still be immediate from then on. No time is promised, so it is as strict |
| `RenewsItsCertificate...` (b9200bf) | It now waits for the reload. It is stricter in what it is for, since the old connection is tried after the renewal has surely happened |
| The limit on a wait in the tests of the commands (b9200bf) | 60 s for at least 30. It only stops a hang, and asserts no promised time |
| Every other changed line of `tests/` | Shared helpers, and added cases or assertions. No assertion was removed or eased |

## The run at eb16b3f

`docs/audit.md` has its figures. No check was changed, and no seed was run twice. Seeds 47005, 47109 and 47314 passed, the last two on machines whose `arp_ignore` was 1.
A seed does not fix how faults meet matches, so 47005 is weak evidence for its fix. The change to `Hosts` (5dedca2) sets `arp_ignore` in the hub's own namespace, and touches no check, limit or fault.
The records of the matches were kept, but the relays' logs were not.

**Two inputs lost their ticks behind a backlog.** In seed 48106, relay-e sent no frame from 40.457 to 40.545 s. No fault was in force, no stall was measured, and no drop was counted.

| Match | Sent straight to relay-e | At most this long after its tick | Verdict | Judged as of |
|---|---|---|---|---|
| lobby-137 | Seq 159, at 40.478 s | 140 ms | Moved | 40.507 to 40.524 s |
| lobby-145 | Seq 66, at 40.482 s | 144 ms | Refused | 40.507 to 40.524 s |

Each player's next input was refused as of the same time. The steady players' inputs of 40.488 to 40.505 s were dated rightly, so the relay's packets were not all lost or held up.
The two late players' verdicts were overdue from about 40.497 s, when they would have sent exactly those inputs to the standbys, whose copies would have come at about the time shown.
`XdpPort::receive` takes a batch from its ordinary socket and one from its queue, and does not merge them by arrival. The relay had two threads, and the audit steers no flow to its queue, so both sources were in use.
About 2,600 junk datagrams had gathered for each shard. A copy in the short line can then be read before the original in the long one, and the first that is read is judged.
That fits the record and the code, which is the same in 0.2.0, but no test has shown it. The other candidate is a veth queue that the machine held up, which would make the audit's time of arrival wrong.
Until one is shown, the finding counts against the relay.

**Two diverging games met old releases.**

| Seed | Evidence | Cause |
|---|---|---|
| 48110 | relay-f led lobby-232, and was away from 64.938 to 66.170 s. relay-g, still 0.2.0, took over at 65.2 s and reported that seat lost 0.4 s later. No frame came again, and the match ended at 68.3 s | By these signs it is the defect that ddb5ea4 fixed: an unfit successor replaces the only right seat when a site is spare |
| 48007 | relay-e, still 0.1, drained from 41.9 s and handed lobby-192 to an unfit standby at least seven times. Players last had tick 629 confirmed, at 50.036 s. relay-d inherited the match at 50.155 s, and it was saved as `finished` at tick 636 by 50.232 s | An unfit seat has no state to publish, so the clients waited their 2 s for last frames. Later releases hand a match only to a standby that agrees |

## The order of an AF_XDP port's two sources (1b1b0cd)

A checker who did not write it read the change. It is right for a backlog: only one source waits at a time, what it holds stays in buffers that are not yet given back,
`heard_until` never passes a held datagram, and `more` is true while one is held. The new test failed in both directions on the old port, and passed on the new.

| The replaced test | Verdict |
|---|---|
| Starvation | **Looser in one respect, and justified.** The old test wanted the socket's datagram in the very next batch, ahead of some 870 older ones, which is the defect. The new one fixes its place exactly: after all that came before it, and before all that came later. A port that emptied one source first would fail. It also tries both directions, where the old one tried one |
| Time | **As strict or stricter.** `heard_until` must rise with every batch that holds a datagram, where two batches were compared. Empty batches are exempt, and it no longer asserts that the backlog takes several batches, though 1,001 datagrams do |

Two gaps remain, and neither test covers them.

- **A stall between the two reads still reorders.** `take_in_turn` waits only if the other source said `more`. If the socket is found empty and the thread then loses its core, the queue's next batch is handed on
  ahead of what reached the socket meanwhile. A probe that wrapped `recvmmsg` sent one datagram to the socket and, 30 ms later, one to the queue. Sent before `receive`, they came in order. Sent between its two reads, they came reversed.
  So an original on the socket can still lose to a copy among the queue's first 64 packets. No audit has shown that.
- **Malformed packets do not advance the queue's time.** While they come faster than they are read, time stops, as it did before. Now the socket's datagrams wait too. This was read, not run.

## The run at 1b1b0cd

Its figures follow this section. No check was changed, and no seed was run twice at this commit. `in-window-keeps-its-tick` held all 3,584,457 times, 69,892 of them in seed 48106.
That is weak evidence for the fix: a seed does not fix how faults meet matches, and of the 14 runs on AF_XDP with `--throng`, only 48106 and 59106 had two threads a relay.

| Seed | Evidence | Cause |
|---|---|---|
| 59011 | lobby-232 diverged from tick 118. Its authority, relay-a, was starved from 78.669 s, and the others took over many of its matches. The backend's end was saved at tick 624 by 79.851 s. Players got nothing after tick 622. At 80.915 s the spectator without a delay got, as tick 624, a sound view with the tick and the 1,559 marks of tick 565. The other spectator got the right one | A standby stops stepping at its first wrong hash. `Referee::copy_to` calls a replica fit once the ledger has an outcome, and `Spool::add_key` refuses such a replica only if the reason is `nondeterministic`. So an unfit successor can make a key of its stale state. That fits the record, but the logs do not name this match's successor, and no test has shown it. It breaks the promise that spectators get no state that fails the hash check |
| 59110 | Player 3 of lobby-151 was heard until it crashed. It sent its last input at 44.017 s, stamped 241, when the head was 252. The match was handed off by 45.146 s. The time-out is at tick 543, published at 48.862 s | The constructor of `Sessions` dates a silence from `last_stamp`, so a late player loses its lateness from the 5 s. The player joined again at tick 546 |
| 59105 | Player 1 of lobby-14 sent its last input at 4.196 s, stamped 175. A takeover and a handoff followed. Tick 176 was published at 4.235 s, tick 194 at 4.426 s and the time-out's tick 476 at 9.124 s, so 300 ticks took 4.89 s | The same constructor turns ticks into time, and a takeover may move the clock ahead to pass every published head |
| 59012 | relay-c led lobby-32, and what it sent was cut from 7.316 s for 2.2 s. Only relay-a had been upgraded. relay-d took over, no frame came again, and the match ended by 10.775 s | By these signs it is the defect of 0.2.0 that seed 48110 met, and ddb5ea4 fixed |

The check is right in all four. The two time-outs came 0.15 and 0.07 s early, to players who had really gone, but the docs say 5 s.

## The fixes for that run (79b6235, bd3d826)

A checker who wrote neither read both. Nothing was built or probed, so what follows is from the code alone. No check, limit or existing test was changed.

| Fix | Verdict |
|---|---|
| A stall between a port's two reads | Right. What arrived after the other source was read now waits, unless the reads were within 1 ms, which bounds the disorder. Only one source waits at a time, and `more` is true while it does. **It has no test** |
| Malformed packets advance the queue's time | Right, and clamped like any other arrival. **It has no test** |
| An unfit state stays unfit after the end | Right for seed 59011, and tested at the referee. **A narrow case remains:** after a `game_fault`, `copy_to` still calls any replica fit, and `Spool::add_key` refuses only `nondeterministic`. So spectators could get a stale state of a game that both diverges and crashes |
| Half a second of slack in a silence | It covers the 0.15 and 0.07 s that were seen, has a story, and does not add up over moves. It is an allowance, not a bound: a player whose last stamp is over 0.5 s older than its last datagram can still time out early. One that sends no inputs may get only the 2 s of `docs/architecture.md` |

## The run at bd3d826

Its figures follow this section. No check was changed, and no seed was run twice at this commit. Seeds 59011, 59105, 59110 and 48106 passed, which is weak evidence, since a seed
does not fix how faults meet matches. `nobody-leaves-without-cause` held all 40,406 times, `client-keeps-its-contract` all 212,963, and `in-window-keeps-its-tick` all 3,502,376.

**A corrupt date kept a result past its retention.** In seed 63250, lobby-85 was saved at 26.550 s, and a retention of 144 s was in force from 203.778 to 226.795 s. relay-e served the result
at 206, 212, 218 and 229 s, and by the end the other four had expired it. My first guesses were a repair without ages and a copy completed by a read. The disks showed otherwise.

| File | The copy's `stored_at` |
|---|---|
| The backups of four relays, relay-e among them | 1799150123 |
| What relay-e set aside after its disk was corrupted at 170.488 s | 1803475499: one byte differs, and it is 50 days ahead |
| relay-e's new file | 1799150268, the second of its restart, under the same checksum |

The checksum does not cover the date, so the copy passed as sound, and its age began again. Any copy outweighs the homes that call a result expired. The check is right: the docs excuse a wrong calendar, a home that was down
and a backup, but not this. Nothing was lost or changed. A date corrupted the other way would expire that one copy early.

**The audit wanted a result for a match that was lost.** In seed 63002, lobby-192 had seats on relay-d, relay-b and relay-c. The first two were killed 11 ms apart at 47.826 s, its last frame came at 47.831 s,
and the feed called it `presumed_lost` at 62.787 s, as promised. relay-d was killed again at 93.255 s. `heirless_outages` takes the sender of a match's newest frame for its authority however old that frame is,
and `check_heirless_end` looks for a double fault only from that kill on. It should pass over a match that may already have been lost.

## The figures of the run at bd3d826

At commit bd3d826, with 10 episodes and, unless the table says otherwise, 24 matches. Each of 32 seeds ran once, two at a time on virtual
machines with 8 cores of an AMD EPYC. All finished. **Two seeds broke a check:** in one the relay was at fault, and in one the audit.

| | Sockets | AF_XDP on veth | Upgrades from 0.2.0 |
|---|---|---|---|
| Seeds | 59011, 63001 to 63011, 63013 to 63015 | 48106, 59105, 59110, 63201 to 63206, and every eighth from 63210 to 63250 | 63012, and 63207 on AF_XDP |
| With `--throng` | 63003, 63010 | All but 63201, 63204, 63205, 63218 and 63242 | |
| With two relays a site | 63004, 63008 | 59105, 63242 | |
| With 48 matches | 63005, 63008, 63009 | 63218, 63226 | |
| Single faults, double faults, starvations, blackouts | 190, 80, 30, 15 | 180, 90, 30, 15 | 38, 8, 4, 2 |
| Matches, results, changes of authority | 6,960, 6,849, 2,425 | 7,084, 6,974, 2,170 | 1,068, 1,052, 298 |
| Inputs applied, frames | 7,541,085, 8,326,802 | 7,576,880, 8,418,039 | 1,142,385, 1,284,084 |
| Orders, spectators | 46,929, 6,534 | 48,461, 6,549 | |
| Datagrams sent in the buffers of arriving packets | | 758,908 | |
| Stale frames, stalls, waits that a stall excused | 0, 6, 0 | 0, 1, 0 | 0, 0, 0 |
| Waits of over a second for a diverging game's authority | 88 | 108 | 10 |
| The longest other wait after a single fault | 689 ms | 900 ms | 590 ms |

The upgrades ran under this release's clients. Each match without a result fell silent in a blackout or another episode that may lose it.
Eight seeds on AF_XDP were chosen for having two threads a relay, which puts packets on both of a port's sources: 48106, and every eighth from 63202 to 63250.

| Promise | Checks applied | Broken |
|---|---|---|
| 1. Once | 131,272,222 | 0 |
| 2. Window | 58,949,834 | 0 |
| 3. One history | 51,827,033 | 0 |
| 4. Order | 47,080,293 | 0 |
| 5. Saved and resumed | 34,608,899 | 1, by the audit's mistake |

Promises 1 to 4 count the checks in their rows above. Promise 5 counts `resumes-within-a-second`, `resumes-when-healed`, `heirless-match-ends` and `saved-is-read-back`.

| Seed | Finding | At fault | What happened |
|---|---|---|---|
| 63250 | `expired-says-so` | The relay | A corrupt disk changed the date of one copy of a result, which its checksum does not cover. The relay salvaged the copy as new, so a result that was 180 s old was served under a retention of 144 s. Its content was right |
| 63002 | `heirless-match-ends` | The audit | A diverging game lost two of its three seats together, and was rightly reported as lost. Its last authority was killed again 45 s later, and the check then wanted a result for it |

Until the last old relay is upgraded, a diverging game can still meet the defects of its release: 0.2.0 may end it although its authority is back within 3 s,
and a draining relay of 0.1 may hand it to an unfit standby, so that players miss its last states. This run's two upgrades met neither, and none was from 0.1.

## The sweep for 0.5.0

Seed 250000 failed `verdict-follows-its-frame`. A game broke at tick 155 while its authority was paused, and the player got the final state by itself, with its last verdicts in the same instant.
That is as promised, but the audit knew only of verdicts that come as a client closes. It now also allows those that follow a final state which no frame could have carried, if no frame comes after them.

Seed 250004 has `seats = 5`, and failed two checks of the number of seats in 21 matches, all limited to four sites. They have had three seats since [F25](F25-four-seats.md), as the manual says. The audit still asked for four, and now asks for three.
