# How a relay lives with a full link

Release 0.2.1 answered loss by sending more. On four relays with 20 Mbit/s lines, asked for just what those carry, it collapsed with no fault at all and
lost 91 of 93 matches. Release 0.3.0 thinned its frames, but still stalled when every link was halved at once. [docs/congestion.md](../docs/congestion.md)
says what was built. This says why, and what it did not yet do. [false-limits.md](false-limits.md) has what was mended afterwards.

Every figure here is one run on a shared 32-core machine. For those of 0.2.1 and 0.3.0 the bots were often 30 to 80 ms
late at p99. "Now" is a10b214.

## The curves

![Frames against load, and stalls against cuts](full-links.svg)

Four relays of one thread on 20 Mbit/s, with the players of `narrow.toml`, for 10 s. The lab asks for its whole load in 5 s.

| Asked, of the 96 matches that fit | 0.2.1: admitted, lost | 0.3.0: admitted, wired frames a second | Now: live | Links filled | Wired frames a second | Frames on time |
|---|---|---|---|---|---|---|
| 1 | 93, 91 | 75, 59.5 | 73 | 72% | 60.0 | 99.9% |
| 1.5 | 101, 101 | 93, 52.3 | 66 | 65% | 60.0 | 100% |
| 2 | 102, 102 | 89, 56.2 | 63 | 63% | 60.0 | 100% |
| 4 | 100, 100 | 132, 28.6 | 75 | 73% | 60.0 | 99.9% |

The fill is reckoned from the players' and trunks' bytes, and about 3 points of it are probes. It is no higher because admission keeps room for the loss of
one site in four. Counting on 96% of a link after such a loss, instead of 88%, gave 67 to 80 matches, but `Reserve.ALinkIsFilledAsACoreIs` then saw heirs at
104%, so it was dropped. The first run also had a placement regret of 10.3 ms, where 10 is allowed.

| Every link cut for 20 s, to | 0.2.1: takeovers, longest gap | 0.3.0 | Now |
|---|---|---|---|
| 75% of its traffic | 128, 20.7 s | 0, 0.4 s | 0, 0.3 s |
| 50% | 121, 21.1 s | 132, 21.9 s | One move, 0.4 s, and every wired input on its tick |
| 35% | 120, 20.9 s | 133, 21.3 s | 108, 22.0 s |

The first two figures of the last column are the longest stalls of 160 matches behind the kernel's shaper, with 100 ms of buffer. With 200 ms of the lab's
buffer, an earlier build kept 97.7% of wired inputs on their tick through a cut to half of 6 s.

## Why halving stalled every match

We had blamed the elections. The cause was the way in. Inputs and other relays' logs are about 62% of what a relay sends, so half a link is too
small for them too. Clients batch their inputs when a frame tells them to. But the sudden queue ended the lease, no frame left, and every client raised its
alarm. Counted in the simulator, as shares of a healthy relay's outward traffic:

| | From players | On trunks | Result |
|---|---|---|---|
| Healthy | 0.48 | 0.20 | |
| Halved, in 0.3.0 | 1.0 to 1.3 | 0.4 to 0.7 | No frame until the links return |
| With `Hold` alone | 0.35, then 1.1 again | 0.25, then 0.7 | The same, a second later. Frames from old baselines were three times as large, and filled the way out |
| And frames paced, and repairs budgeted | 0.45 | 0.25 | The same. Half of what held clients sent was `Where`, probes and tests of the datagram size |
| And held clients asking nothing | 0.2 | 0.15 | No takeover |

Live, with Skyline Brawl, `Hold` and pacing were enough. The simulator's game is harder: its frames grow with every tick that they span, so ten a second
cost 0.35 whatever is done. At a half its players still wait 2 to 4 s, and so its story cuts a third. That story stalls for 5 s on 0.3.0.

We chose a message over a tighter budget in the client's alarm, which we did not build. A budget would also slow every true failover. `Hold` changes nothing
unless a relay knows that its link is full. Its price is that a held client is slow to leave a relay that has gone deaf, so it goes only to players who were heard in
the last 300 ms. With a second, three players waited 1,020 ms.

Three more things kept a link full:

- **Its peers.** Their links had room, so they repeated their logs into its queue, out of their own budgets. A trunk with 60 ms of queue now takes no
  repeats, and an heir calls the players itself after a handoff in trouble. Together these took the longest stall in a dip from 840–970 ms to 380–450, on three seeds.
- **Matches that ended.** The outcome went to each player every 30 ms, which was three times a match's traffic. When all ended at once, they stalled for 1.7 s.
  In one such stall the standbys, which had seen the log closed, left after 500 ms of silence, and three late inputs never got their verdict.
- **Frames in step.** Matches that were thinned at one moment made their frames on the same tick. Each now has a phase.

## Moving matches

| Problem | What we tried | Result |
|---|---|---|
| After a pause, matches stayed on full heirs, because a mesh that is 80% full has no room for new ones | A pressed relay may use its target's reserve | All went home, but so did 20 others, and back again: 0.81 moves a match |
| | A relay that returns takes only its own for 2 s | 0.48 to 0.79 |
| | No move to a relay whose pulses say that it is thinning | See below |
| One heir at 110% for 5 s, beside three at 70% that counted as pressed | Relief of a link after 0.5 s, to any relay with room | `narrow.toml` recovers in 0 to 2 s |
| One match over every relay's `egress_mbit_s` went round the mesh | It stays | |

Four relays on kernel-limited links with 25% to spare had one paused for 2 s, or its link cut to 40%. A run passes if players then miss at most 4 frames a
second, matches move at most 0.75 times each, and stalls are under a second and over within 3 s. Release 0.3.0 passed 2 and 5 of 6. Seeds 1 to 3 ran on a10b214
and 4 to 7 on d0e638a, two at a time on 10 or 11 cores, where each should have 8. No run broke a promise or lost a result.

| Fault | Passed | Frames a second missing | Moves a match | Longest stall |
|---|---|---|---|---|
| Pause | 5 of 7 | 0.3 to 4.3 | 0.41 to 0.57 | 420 ms |
| Dip | 4 of 7 | 0.6 to 2.2 | 0.13 to 0.59 | 925 ms |

All five failures had a shared stall of over 250 ms some 26 s after the fault, when the lab ends every match at once. One also missed too many frames, and sent too much. In the
two that we looked at, the bots were 50 ms late at p99. The other suspect is that the outcomes still fill the link for a moment, and frames then wait their 350 ms.
We did not tell the two apart. A further pair that had no cores of its own failed the same way, and missed 7 and 8 frames. Three runs with other settings passed:
a pause with 300 ms of buffer, and dips with 20 ms and 15% to spare, and with 300 ms and 60%.

`narrow.toml` ran four times once relief was in. None had a violation or an unprovoked takeover. Recovery took 1, 0, 1 and 2 s, and the longest gaps were
882, 813, 1,269 and 941 ms; the third run had the 96% above. The long gaps are all at heirs that had been paused themselves nine seconds before, and so gave
long support. It still refuses 665 to 1,271 requests, to keep room for a site's loss.

The longest stalls in a dip were 861, 925 and 999 ms, which was no chance: a match asks to leave after 250 ms of harm, and the last one's turn came 700 ms later. All may now go within 400 ms.
Two runs then stalled for 853 and 379 ms, with 0.49 and 0.44 moves a match.

## Admission and probes

| Probes begin | Admitted at 4 times the load | Wired frames a second |
|---|---|---|
| When the traffic has doubled | 123 | 34 |
| When matches are booked, and aim 5 s ahead | 105 | 39 |
| And go on through one sample of queue, which used to end them with no finding | 92 | 47 |
| And a match waits while the probe is behind the bookings | 75 | 60 |

The wait applies only while a probe runs, so a relay that cannot probe refuses nothing for it. It added 0.1 to 0.35 s at p99.

Probes are not free, but they are not why `evening.toml` costs 10,498 trunk bytes a match-second, against a target of 10,000. About 200 of those were
padding, and about 500 were repeats, copies and snapshots. When it cost 9,494, appends were 6,200 of the bytes, answers 1,400, headers and receipts 800,
forwarding 450 and pulses 140. We did not try to shrink those.

## Choices

| Question | Options | Why |
|---|---|---|
| What judges the link | The controller that paths use, fed with a made-up path; or a search of its own | That controller takes a queue that it cannot shorten for part of the route. One trunk never can, when frames make the queue. So `LinkLimit` is separate, and trunks keep their own base round trip. We built only this |
| Which direction is full | One-way delays; or round trips | Clients batch their inputs when frames are thinned, so one lever serves both, and no clocks are compared |
| When the limit is learnt | On hitting it; or ahead, with padding | We ran the first alone (176ee8e). It found 37 to 38 Mbit/s on lines of 37.5. But a relay that had been throttled to 10 kept a limit of 5 for good, since refused load never tests it |
| Who orders a probe | Each shard; or the control plane | A shard that probes alone takes all the room for its own, so eight shards would find it eight times |
| The probe's shape | A step; or a ramp | A step to three times the traffic queues for 90 ms, by our arithmetic, before it is heard. A ramp that doubles in 175 ms queues for under 30 in the tests |

## Wrong guesses

- **That a full link delivers the same however little is sent, so less means that the delay is the path's own.** True, but loss is learnt late. On a link that
  even the floor overfilled, the relay took the full buffer for the route and stopped thinning. Then we took any delay that came with loss for a queue, and thinned for good on a
  line that had both. Now the loss is compared at two rates: a full buffer loses less when it is sent less.
- **That players alone can prove a queue.** Bots that ran 90 ms late had relays thin to 7 frames a second on links with room. They now count alone only where trunks
  have another address.
- **That half the frames are half the bytes.** A frame that spans two ticks is about half as large again, so mild thinning saves little: 12% too much traffic costs
  about 28% of the frames. It also inflates the demand that is read from frames' sizes, so a thinned match looked costlier and was thinned more, and the limit
  of a link that stays full swings about once a second. Ordinary matches are now thinned alike, and such a link is reported full throughout. Keeping the two sizes
  apart would end the swing. Our one try thinned the match under an `egress_mbit_s` further than its story allows, and was dropped.
- **That a short probe proves a rate.** A token bucket with a burst of 70 KB passed 18% more than its rate for 75 ms. A success must now last 175 ms.
- **That a steady delay without loss is the route.** A buffer that is just full drops frames and lets the trunks' smaller datagrams by. One of two threads took it
  for the route, and kept the link full for 3 s. After any loss, that verdict now takes 2.5 s.
- **That a queue of 5 to 12 ms needs no answer.** One that never went away held a lifted limit still for good, in the simulator.
- **That a recovered mesh owes as many frames as before, under a budget.** Frames cost more from another authority, and as the game's state fills. The
  simulator now excuses fewer frames while the authority spends 85% of its budget on them. That check is weaker than it was.
