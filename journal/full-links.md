# How a relay finds its own link's limit

Release 0.2.1 answered loss by sending more. On four relays with 20 Mbit/s lines, asked for just what those carry, it collapsed with no fault at all and
lost 91 of 93 matches. [docs/congestion.md](../docs/congestion.md) says what was built. This says why, and what it does not yet do.

Every figure here is one run on a shared 32-core machine with a load average of 60 to 100, where the bots were often 30 to 80 ms late at p99. Frame rates
and gaps of tenths of a second are rough. Collapse or no collapse is not.

## The curves

![Frames against load, and gaps against cuts](full-links.svg)

Four relays of one thread, with the players of `narrow.toml`. The same lab and client ran both releases' relays. The new figures are of 099f796.

| Asked, of 96 matches on 20 Mbit/s | 0.2.1: admitted, lost | Wired frames a second | Now: admitted, lost | Links filled | Wired frames a second | Inputs on their tick |
|---|---|---|---|---|---|---|
| 1 | 93, 91 | 0 | 75, 0 | 78% | 59.5 | 100% |
| 1.5 | 101, 101 | 0 | 93, 0 | 89% | 52.3 | 100% |
| 2 | 102, 102 | 0 | 89, 0 | 89% | 56.2 | 100% |
| 4 | 100, 100 | 0 | 132, 0 | 95% | 28.6 | 100% |

The excess is refused and nothing collapses, but past 1 the rest do not keep the service level. The lab asks for its whole load in 5 s, so at 4 times
the links are full after 1.3 s, and matches are admitted before the first probes have found the limit. Admitting only up to what has been proven would
cure that, and would make every burst on a roomy link wait for probes. We did not try it.

| Every link cut for 20 s, to | 0.2.1: takeovers, longest gap | Now |
|---|---|---|
| 75% of its traffic | 128, 20.7 s | 0, 0.4 s |
| 50% | 121, 21.1 s | 132, 21.9 s |
| 35% | 120, 20.9 s | 133, 21.3 s |

At a half, frames are thinned within 150 ms, but by then authorities have judged their own lines bad and handed off to relays that are just as full. A
successor repeats up to 4 KB of log with every append until one commits, in the class that is never refused. One relay's appends went from 0.19 to
9.7 MB a second, and its votes to 1.1. The sender of the trunk cannot cap that, because it cannot tell a repeat from a large record. We tried two
changes in a scratch build: making those repeats ask as spare traffic, and not blaming a line while the relay knows that its link is full. Trunk bytes fell to
a quarter and the handoffs ended, but every match was still taken over and stalled. The second also kept matches on a line that loses a fifth, so only
the first was kept, with a successor's repeats counted as bulk. So the elections themselves must bear a sudden queue, and that is open.

On kernel-limited links with a quarter to spare, one relay was paused for 2 s or had its link cut to 40% for 2 s. In four runs of 426ce6e nothing collapsed,
no promise was broken, and the longest stall was 0.5 to 1.1 s. But in three, wired players averaged 48 to 52 frames a second: the heirs' links stayed full,
because few matches went back to the relay that had recovered.

## Choices

| Question | Options | Why |
|---|---|---|
| What judges the link | The controller that paths use, fed with a made-up path; or a search of its own | That controller takes a queue that it cannot shorten for part of the route. One trunk never can, when frames make the queue. So `LinkLimit` is separate, and trunks keep their own base round trip. We built only this |
| Which direction is full | One-way delays; or round trips | Clients batch their inputs when frames are thinned, so one lever serves both, and no clocks are compared |
| When the limit is learnt | On hitting it; or ahead, with padding | We ran the first alone (176ee8e). It found 37 to 38 Mbit/s on lines of 37.5. But a relay that had been throttled to 10 kept a limit of 5 for good, since refused load never tests it |
| Who orders a probe | Each shard; or the control plane | A shard that probes alone takes all the room for its own, so eight shards would find it eight times |
| The probe's shape | A step; or a ramp | A step to three times the traffic queues for 90 ms, by our arithmetic, before it is heard. A ramp that doubles in 175 ms queues for under 30 in the tests |

Probes are not free. `evening.toml` cost 9,494 trunk bytes a match-second before them, in a run of 18 s, and 11,761 after, in one of 30 s that also had
30 handoffs. The one run in which the lab kept up gave 10,414, against a target of 10,000. Before probes, appends were 6,200 of those bytes, answers 1,400, headers and receipts 800, forwarding 450 and pulses 140.

## Wrong guesses

- **That a full link delivers the same however little is sent, so less means that the delay is the path's own.** True, but loss is learnt late. On a link that
  even the floor overfilled, the relay took the full buffer for the route and stopped thinning. A delay that moves, or comes with loss, is now always a queue.
- **That players alone can prove a queue.** Bots that ran 90 ms late had relays thin to 7 frames a second on links with room. They now count alone only where trunks
  have another address.
- **That half the frames are half the bytes.** A frame that spans two ticks is about half as large again, so mild thinning saves little: 12% too much traffic costs
  about 28% of the frames. It also inflates the demand that is read from frames' sizes, so a thinned match looked costlier and was thinned more, and the limit
  of a link that stays full swings about once a second. Ordinary matches are now thinned alike, and such a link is reported full throughout. Keeping the two sizes
  apart would end the swing. Our one try thinned the match under an `egress_mbit_s` further than its story allows, and was dropped.
- **That a short probe proves a rate.** A token bucket with a burst of 70 KB passed 18% more than its rate for 75 ms. A success must now last 175 ms.

## On the released code

Four relays on links with 25% to spare, limited by the kernel, six seeds for each fault at 88c1e89, on a machine that was also sweeping seeds at idle
priority. No run collapsed, broke a promise or lost a result. A run passes if players then miss at most 4 frames a second, and stalls are under a second and
over within 3 s.

| Fault | Passed | Frames a second missing | Longest stall |
|---|---|---|---|
| One relay paused for 2 s | 2 of 6 | 1.2 to 11.7 | 1,974 ms |
| A dip to 40% of the traffic | 5 of 6 | 0.7 to 11.3 | 872 ms |

The runs that miss frames mostly have the fewest moves, so the likely cause is that matches stay on survivors whose links are full.
