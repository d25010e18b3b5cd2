# Slack in the second

**Problem.** In 0.3.0, 12 of 625,000 seeds resumed after just over a second, and so did one run of the audit. The watchdog reports at
1,000 ms, so "1,000 to 1,023" said nothing of how long they really were, and a seed in 50,000 is too rare to work on.

## Making it common

I ran the simulator's own layouts and players with one lone fault forced, and printed each run's longest wait. Three variants raised the
odds further. The table counts runs that reached a second.

| The fault | Before | After |
|---|---|---|
| Any, 2 s after every relay was starved of CPU | 12 of 3,478 | 1 of 6,967 |
| The authority's line loses 19.9% in bursts, and each path stalls for up to 600 ms each second | 62 of 4,082 | 1 of 4,082 |
| The same stalls, with 1% lost | 21 of 4,082, after the other cures | 1 of 4,082 |

| Cause | Cure |
|---|---|
| A deaf authority said so after five eighths of its support, and was then supported for a whole one. At the cap that is 975 ms | It says so after 60 ms at most |
| An authority on a bad line would not go to an heir whose cores were busy. This was most of the second row | Only a full link bars an heir from that |
| It looked at its line five times a second until every trunk was poor | Every tick, from the first trunk that loses |
| Stalls without loss never counted as a bad line, and one good trunk excused any other | One stalled trunk and a player who has waited 400 ms are enough |
| A failed round cost twice the longest support, which may be 1.2 s | Rivals yield, and a seat that sees that its candidate cannot win says so |
| A quick restart made five seats sure at once, and each chose among the first three that it heard | They give the others a round trip to speak |
| Voters gave up on a candidate that was only waiting out its own pledge | It keeps asking them meanwhile |

The yield is a new rule, so it went into the model first. Every case holds with it, and `YIELD_AND_STAND` is caught.

Sweeps found three more faults of the group, none of them about the second:

- The pledge of a seat that had gone kept its authority's lease alive for ever.
- An invitation was forgotten if it reached a seat that still thought that it led, and a crossing dismissal then cost a match.
- An authority that had missed two successions was taken to know of them, and was not told.

## What lost

The last column counts moves and takeovers in 1,000 runs of 10 s on a backbone that loses 5% in bursts.

| Option | Waits over 900 ms | Needless moves |
|---|---|---|
| Wait for harm before leaving a poor line (built) | 16 of 8,157 | 9 |
| Leave when every trunk has stalled, harm or not | 17 of 8,157 | 221 |
| Leave when every trunk has been poor for 250 ms | 5 of 6,500, against 7 | 340, scaled from 500 runs |

**My first cure for deafness made starved machines jumpier.** Threads that stall in turn each wake to a silence, so all their pulses
said "deaf" and none counted. With waits for a core of 100 ms on average, 150 runs of 10 s had 44 takeovers before, and 154 with that cure.
An echo now counts as contact at the time that it speaks of, and there are 47 to 50.

## The tails of the gaps

| Found | Cure |
|---|---|
| Frames came 75 ms after the successor was serving | [The reach](gate.md#the-reach-was-too-long) |
| An heir's first frame repeated its predecessor's head, and the next left just behind it | That head is not published again |
| Across an ocean, the first frame went by a detour that the client had given up 80 ms before | Until the first frame, a direct path is kept. In the simulator the longest gap fell from 619 to 534 ms |
| Johannesburg's far seat was drawn from all within a tenth of the nearest, and each millisecond counts three times | The tolerance stops at 8 ms |
| Each step of an election waited for a beat | A shard looks between beats for 40 ms |

A takeover across an ocean is three of the far seat's round trips and the margin: half for its last datagram, one that its promise
adds, half for its vote and one for the first commit. Letting it vote before its promise has run out would save about 90 ms. But then an epoch's first
record would no longer show that earlier leases are over, nor would its release, and both are relied on. That was not built.

Having the old authority introduce its players to the heir (4033c54) changed nothing in the simulator, and sends more first frames by a
detour, where the second can overtake them. It was removed.

**A handoff's gap at p99 is a toss-up.** On the launch mix a player's line stalls about once in 6 s of a match, and any wait that begins
within some 80 ms of a handoff is charged to it. That is over 1% of handoffs, and those waits are 110 to 170 ms long.

**What is left of a crash's tail** is the player who is first heard just after a frame, and waits for the next. A successor sends
nothing until the player has answered its route. A frame of its own for that player would save up to a tick, and was not built.

## At d0e638a

These are p99 in ms of frames, verdicts and gap, on 11 cores of a machine that was busy with other work. The lab's bots fell behind in every
run, by up to the figure in brackets, and the tails follow that.

| Seed | `crashes.toml` | `failover.toml` | Handoffs in `restarts.toml` |
|---|---|---|---|
| 9101 | 83, 83, 183 (53) | 135, 162, 215 (59) | 61, 86, 86 (79) |
| 9102 | 248, 292, 297 (756) | 143, 184, 237 (171) | 94, 116, 117 (117) |
| 9103 | 100, 100, 178 (83) | 155, 210, 223 (142) | 108, 131, 131 (143) |

`world.toml` did not fit on those cores. Before the cap on the tolerance its longest gap was 620 ms, and 521 to 529 for the two matches
whose far seat was nearest.
