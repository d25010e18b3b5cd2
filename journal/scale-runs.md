# Runs across machines with releases 0.1 and 0.2

These are the figures behind [scale.md](scale.md). They came before congestion control, the new failover and entry relays.
[launch.md](launch.md) has what was tried since.

All machines were virtual, with AMD EPYC processors, on shared hosts whose speed may differ by a factor of two. Their
network was a user-space tunnel on the same cores, which carries about 110,000 datagrams a second each way. Relays used
ordinary sockets. Matches were Skyline Brawl with ten players: half wired, the rest on Wi-Fi or mobile links. Each row
is one run. Each section names its commit.

## Load: 3 to 256 relays

Each 8-core machine ran one relay of four threads and, **beside it, the bots of the matches that it led**. Match
threads had real-time priority (`SCHED_FIFO`). The MTU was 60,000, which only the tunnel uses: no datagram exceeds
1,200 bytes. The 256 were in seven regions, 10 ms apart within one and 60 to 320 ms between; that is nearer than some
of their cities are, which flatters the waits for verdicts. The smaller meshes had no added delay. Runs were timed for
20 to 30 s. The 256 ran commit aa4966b with the change of e616659. The smaller meshes ran builds from between the first
release and that, whose commits were not recorded.

| Relays | Sites | Live matches | Results a second | Matches per relay core | Frames on time: median relay, worst | Relays at 99.9% | Also missed |
|---|---|---|---|---|---|---|---|
| 3 | 3 | 720 | 5 | 168 | 99.99%, 99.7% | 2 | |
| 3 | 3 | 1,405 | 10 | 177 | 99.7%, 99.5% | 1 | Full: refusals, players' figures, placement |
| 15 | 5 | 3,598 | 28 | 176 | 100%, 99.5% | 14 | |
| 15 | 5 | 4,948 | 39 | 184 | 100%, 99.5% | 13 | |
| 18 | 6 | 4,318 | 33 | 171 | 100%, 99.8% | 17 | |
| 24 | 6 | 5,757 | 43 | 170 | 100%, 97.3% | 19 | |
| 48 | 8 | 11,514 | 83 | 161 | 99.98%, 89% | 36 | |
| 256, three threads | 48 | 30,695 | 168 | 172 | 99.86%, 82% | 113 | 1 takeover |
| 256 | 48 | 61,383 | 391 | 193 | 99.90%, 82% | 129 | 3 takeovers |
| **256, one killed** | 48 | **61,234** | **525** | 193 | 99.94%, 83% | 151 | 3 other takeovers |
| 256, one killed | 48 | 64,400 | 435 | 191 | | | One machine's link collapsed, and its part did not finish |
| 256, one killed | 48 | 89,000 asked | | 184 | | | **Failed**: links collapsed, 30 parts did not finish, stalls of up to 20 s |

The meshes of 15 to 24 were the quietest machines of the 48. At 240 matches a relay, cost per match hardly changed from
3 relays to 48. The 256 were other machines, so their lower cost shows nothing. Trunk traffic rose
from 8.5 to 10.2 kB a match-second.

| The run in bold | |
|---|---|
| Checked | 1.38 billion inputs; 77,295 matches, all saved and read back |
| Wired players | 99.999% of inputs on their tick; 59.96 frames a second; median lead 4.8 ms |
| Creating a match | 132 ms at the median, 294 at p99; none refused; no regret |
| The kill | The relay led 113 matches and stood by for 518. The longest stall in that second was 356 ms. |
| A median machine | Match threads 1.18 cores, control plane 0.03, bots 1.58, tunnel and the rest 1.0; at most 200 MiB a relay |

The relay that was killed led half as many as the others, because its bots then reach their matches over the link.

## What limited it

**The hosts' stalls decide frames on time.** A thread of the highest priority slept for 2 ms at a time on four of each
machine's cores, and measured for what share of the time it was over 4 ms late. In the run in bold that share and the
relay's late frames had a correlation of 0.996.

| The machine's own lateness | Machines | Frames on time: median, worst |
|---|---|---|
| None | 68 | 99.999%, 99.94% |
| Up to 0.01% | 60 | 99.97%, 99.82% |
| Up to 0.1% | 77 | 99.88%, 99.45% |
| Up to 1% | 38 | 98.9%, 97.3% |
| Over 1% | 13 | 94.2%, 82.7% |

**The links decide the load.** A host that takes three of a machine's eight cores makes its relay hand matches off.
Each such match puts 600 datagrams a second each way on that machine's link, and under 200 fill it. The relay is then
cut off, and the rest follow. Real players do not share their relay's link to its peers in this way. In both runs where
it happened, the checker of that commit, which dated frames by their arrival, reported violations from the collapsed machines.
The 15 histories that were fetched all pass once a frame may trail by any time, so they cannot tell a queued frame from
a stale one. The others were not examined.

**Priority matters on a shared machine.** With 320 matches each and without `SCHED_FIFO`, the median relay of 30 had 91%
of its frames on time, against 99.9% with it and three threads. The tunnel ran at the same nice level as the match threads.

## Faults: 48 relays, 60 machines

These ran commit d3eba2b with the changes of 5074031 and bb88290. One-thread relays had a machine of 2 cores each, in seven
regions: 12 to 25 ms round trip within one and 60 to 320 ms between them. Bots ran on ten others, 4 ms away, and two more
waited to be added. Every link lost 0.1 to 0.2% and reordered 0.2%, and had an MTU of 1,500. 199 matches were live for
380 s, and the busiest site had five times the others' share.

| Fault | Longest stall |
|---|---|
| Two relays paused for 2 s, the busiest first | 275 ms |
| The busiest cut off from everyone; from relays only | 279 ms; 251 ms |
| It hears but cannot send; it sends but cannot hear | 281 ms; 340 ms |
| Europe's relays parted from the rest for 8 s | 268 ms, and 461 ms five seconds after the healing |
| The busiest cut off for 35 s from the relays outside Europe, and so from most homes | 263 ms |
| Power loss on two relays | 269 ms |
| Clocks moved for good by -3 s, +1 hour, -1 day and +40 days; two full disks for 130 s | under 250 ms |
| The busiest machine destroyed | 361 ms |
| Its replacement, with an empty disk | It had caught up 2 s after it started, and led matches after 3 s |
| Two relays added to the mesh file, and a site drained and removed | under 250 ms |
| Every relay restarted, five at a time; each drained in under 1 s | 385 ms |

There was no violation, no request was refused, and all 2,665 results were read back. Each of the 125 takeovers came
with a fault, and there were 366 handoffs. 46 million inputs were checked, and 99.996% of wired inputs kept their tick.
Of 4.6 million provisional states 81 were unchecked, none of them as a trailing frame. With no fault left out, the worst relay
had 99.96% of its frames on time, and regret was 14 ms at p99, over the 10 allowed. Creating a match took 188 ms at the
median and 4.5 s at most.

The load ended before the last two fifths of those restarts. So they were repeated under shorter matches, with 24 results a
second: the longest stall was 333 ms, there was no takeover, and all 1,431 results were read back.

Under that load **every relay then lost power at once**, with its unsynced writes. Every result that had been called saved
was read back unchanged. The 196 matches then in play were lost, as they must be when all their seats fail.

## Full disks and collapsed links: 12 relays

These ran commit 2743d81, with six sites of two one-thread relays. Each relay had a machine of 2 cores, and bots had eight others.

| Run | Matches | Outcome |
|---|---|---|
| 120 live for 200 s: a pause, a power loss, a site cut off for 22 s, an emptied disk, nine full disks for 25 s, a rolling restart of two sites at a time, a one-way cut | 1,369, all read back | No violation. The longest stall was 281 ms. Two drains waited 18 and 19 s, and the rest up to 3 |
| 300 live for 80 s: four relays' links capped at 9 Mbit/s for 20 s, then all at 12 for 18 s | 1,328, all read back | No violation. There were 720 takeovers and 10 refusals. Stalls lasted up to 20 s, as long as the caps |

## Size: 1,000 relays

Two one-thread relays ran on each of 500 one-core machines, 20 or 21 at each of 48 sites, with no added delay and an
MTU of 1,500. 490 machines also ran one match's bots, for 60 s. The network was never whole: a median relay could not
reach from 3 to 9 others before any fault. 15 parts had not written their files when the run was collected.
It ran commit cd015d2.

| | Median relay | 99th percentile |
|---|---|---|
| From start to [caught up](../docs/mesh.md#repair), all started at once | 10 s | 32 s |
| CPU, idle; of it the control plane | 4.5% of a core; 2.9% | 6.5%; 4.8% |
| CPU, with the matches | 5.9% | 7.6% |
| Trunk traffic sent, idle | 85 kB/s | 394 kB/s |
| Peak memory | 50 MiB | 55 MiB |
| Creating a match (of all matches) | 59 ms | 131 ms (most 8.4 s) |

Faults ran on the same layout at commit 1e3da1c, for 90 s with no cap on the MTU. A site of 20 relays was killed, and 30 others came back with empty disks.
A few machines were congested throughout, and their peers called them down again and again. No request was refused, and 99.98% of wired inputs kept their
tick. Seven stalls were over a second, and the longest was 19 s. **Parts reported 7 of 1,866 matches lost, two of them as violations.**

| Matches | What was found |
|---|---|
| 2 whose saved results could not be read back in time | Each id was in the stores of eight relays, of which three keep the feed |
| 5 that were never saved | All were still running. Of three relays that were then asked about each, two said so and one could not |

The likely cause is that those parts kept calling a congested relay. They now pass over one, and that has not run at this size.

In the run of the table, 943 of 980 relays had caught up, and 36 more named the relays that they awaited. Of requests for a
match that never existed, 98 to 99% were answered "no such match", and 97% after a site was destroyed and 31 disks emptied; the rest were `unavailable`.
Only one emptied relay of the 30 heard from had caught up by the end; 19 were waiting for relays that were down.

The first release ran on **1,000 machines**, with a relay each. An idle relay took 2.4% of a core and sent 46 kB/s.
Of 4,157 matches, one lost two of its three seats within a second; apart from it the longest stall was 464 ms.

The [simulated launch](figures-of-0.2.1.md#the-simulated-launch) has the target's matches on 1,000 relays, and loses its busiest site.
