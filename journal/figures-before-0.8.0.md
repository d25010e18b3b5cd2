# The performance page before 0.8.0

This is what the manual said at 5782fb59, when it still kept past runs of 0.4.0 to 0.7.0. "This one" is a3e0c0ba. [The figures of 0.8.0](figures-of-0.8.0.md) follow it.

[sizing.md](../docs/sizing.md) makes a plan of these figures. They come from 32-core AMD EPYC virtual machines on shared hosts, with up to three trials at once on separate cores.
Repeats differ by about 10%, and far more on a busy host, so rehearse your own launch with a [trial](../docs/lab.md). No figure involves a network card.

Cells list runs in order, with two builds taking turns on one machine. **Bold runs missed the service level.** None of those runs had a violation.
A † marks a turn in which a busy host took 6 to 12% of the machine, so it says little of the release. *Earlier* figures are 0.6.0's, from other machines.
On still busier hosts, 0.6.0 had as few as 2% of frames on time, and once **nine violations of the window** (F641).

## What to plan for

Cores that stand ready for a failure cost money too. So plan by the matches for each paid core
that a mesh still plays when its busiest relay dies. Here four sites had a core each, shared with their games' processes
and receiving kernel threads. They were asked for more than fits, and the busiest was killed 8 s into a trial of 20 s.

| Game | Build | Matches a core | Frames on time, % |
|---|---|---|---|
| Skyline Brawl (0.3 µs a step), sockets | This one | 73, **92**, 92 | 99.93, **99.87**, 99.99 |
| | 0.7.0 | 62, 82, 83 | 100, 99.98, 99.91 |
| The same, [AF_XDP](../docs/network.md#af_xdp) over veth | This one | 105, **148**, 146 | 99.92, **98.75**, 99.95 |
| | 0.7.0 | 121, 133 | 99.97, 99.99 |
| The same, on [`card`](../docs/lab.md#media) | This one | **190, 165, 192**, 190 | **72.56, 95.73, 99.83**, 99.94 |
| | 0.7.0 | 89, 78, 93, **139**, 153 | 99.94, 99.95, 99.97, **98.60**, 99.97 |
| A shooter at 128 Hz with a view for each player, AF_XDP | This one | **44**, 40, 39 | **99.58**, 99.98, 100 |
| | 0.7.0 | 27, 29 | 100, 100 |
| Ten players and 100 bodies in Box2D (27 µs a step, 150 KB of state), AF_XDP | This one | **34, 31**, 31 | **99.27, 99.87**, 99.94 |
| | 0.7.0 | **28, 27, 30** | **99.60, 99.89, 99.90** |

These are a3e0c0ba and 0.7.0, six times each in turn on two machines. The 29 runs in which the host took over 1% are left out.
A full mesh can miss the service level's 99.9% when a relay dies, so plan for at most
80 matches a core of Skyline Brawl, 120 on AF_XDP, and by either I/O 25 of the Box2D game, which needs [a process for each match](../docs/games.md#processes).
More sites need a smaller reserve, and a busy host can halve what fits.

## The cost of a match

These are match-seconds for each second of CPU, including both standbys, games' processes, encryption and the kernel's time. Nothing fails, so they are higher
than what to plan for. Each is the first attempt of `tidewater-lab bench --contender NAME --rounds 1 --seconds 6`, or 4 seconds for a baseline.

| Skyline Brawl, `--medium` | `--matches` | 0.7.0 | 0.6.0 |
|---|---|---|---|
| `loopback` (sockets) | 80 | **158, 154**, 162 | **163, 153, 145** |
| The same, on the busy host | 80 | **119†, 107†, 149** | **93†, 109†, 128†** |
| `veth` (AF_XDP) | 160 | **146†, 182†, 279** | **184†, 189†, 276†** |

Bold runs refused matches. Those with no † had 100% of frames on time, and the others 92.6% or more.

The rest of this section is 0.6.0's, from earlier. Skyline Brawl's medians there were 177 on `loopback`, and **302** on `veth`.

| Contender | `--medium` | `--matches` | 0.6.0 | Ratio of medians |
|---|---|---|---|---|
| `heavy_brawl`, `state_bytes=150000` | `loopback` | 40 | 128, 128, 136 | 1.16 times 0.5.0 (goal 1.4) |
| `enet` | `veth` | 140 | 199, 204, 189 | Skyline Brawl does 1.5 times this (goal 3) |
| `floor` | `loopback` | 200 | 340, 337, 351 | 52% of this (goal 75%) |
| | `veth` | 300 | 966, 985, **674** | 31% of this |

An idle relay of 64 threads takes 0.03 to 0.07 of a core.
Without its faults, `entries.toml` does 87 and 89 matches a core. That is 70% of the 127 and 126 that it does without entry relays (goal 80%).

## Failover

For each match that changes its authority, a trial records a wired player's longest wait for a newer *frame*, and for a new
*verdict*. The *gap* is the longest wait for a new verdict or a new confirmed tick, so another player's stalled link can lengthen it.

| p99, in ms | Scenario | Release | Frames | Verdicts | Gap | Goals |
|---|---|---|---|---|---|---|
| A relay's process crashes | `crashes.toml` | 0.7.0 | 84, 87, 96 | 84, 87, 97 | 167, 159, 162 | 80, 100, 180 |
| | | 0.6.0 | 90, 95, 102 | 93, 97, 102 | 165, 177, 163 | |
| A relay dies silently, is paused or is cut off | `failover.toml` | 0.7.0 | **201**, 181, 178 | **201**, 194, 197 | **232**, 204, 222 | 150, 190, 240 |
| | | 0.6.0 | 184, **179, 182** | 185, **184, 188** | 232, **202, 189** | |
| Handoff | `restarts.toml` | 0.7.0 | 98, 77, 85 | 129, 95, 102 | 134, 151, 117 | 50, 60, 100 |
| | | 0.6.0 | 92, **84, 93** | 124, **113, 116** | 135, **143, 126** | |
| A site dies with its entry relay | `entries.toml` | 0.6.0, earlier | 179, 174 | 181, 177 | 201, 185 | |
| Relays join, leave and vanish | `elastic.toml` | 0.6.0, earlier | **156, 155** | **166, 168** | **216, 170** | |

Each is `tidewater-lab trial scenarios/NAME --out DIR --rtt-table FILE`, with 200 or 300 matches in Europe, on ten cores for relays and bots together.
Handoffs and frames miss their goals. So do verdicts after a silent death, which take 7% longer than in 0.6.0.
The bold run of 0.7.0 had 99.89% of frames on time. Those of 0.6.0 beside it refused a match or two, and one had 99.87%.
A third run of each earlier scenario met a busy host, and missed. Both listed runs of `elastic.toml` had slow acknowledgements, and one also refused 20 matches and sent 56 frames a second.
Takeovers are slower where sites are far apart.

## Bytes

| Trunks' kB a second for each match, in the trials above | 0.7.0 | 0.6.0 |
|---|---|---|
| `crashes.toml` | 14.3, 14.7, 15.5 | 14.7, 14.5, 14.8 |
| `failover.toml` | 18.6, 18.2, 19.0 | 17.8, 18.3, 18.4 |
| `restarts.toml` | 23.4, 23.0, 23.2 | 24.2, 22.1, 23.6 |

Earlier, 0.6.0's trunks carried 9.9 to 10.6 kB when nothing failed, 96 with entry relays, and 104 with the faults of `entries.toml`.
In release 0.4.0's `evening.toml`, a wired player of Skyline Brawl sent 2,700 bytes of UDP payload a second and received about 7,000.

## One machine at launch load

`scenarios/launch-relay.toml` has one relay lead 2,500 matches on 14 threads and then kills it. `scenarios/burst.toml` starts
2,000 matches at once. Both use sockets, and bots take about half of the machine. These figures are 0.6.0's, from earlier. A third run of each met a busy host, and missed.

| Scenario | Frames on time, % | Creations refused | At p99 |
|---|---|---|---|
| `launch-relay` | **42, 42** | 0 | Takeover gaps of 674, 655 ms |
| `burst` | **99.84, 99.88** | **823, 888** | Starts in 5.0, 4.9 s |

In `launch-relay` the largest relay took 1.05 GiB, and the bots ran up to 0.8 s late. The burst's refusals protect the reserve: the 12 threads outside London could not play all its matches.
[scale.md](../docs/scale.md) has the runs on many machines.

## `card` beside `veth`

These are matches a core in three runs of `bench --matches 100 --rounds 1 --seconds 6`, on a quiet 32-core EPYC virtual machine:

| | `veth` | `card` |
|---|---|---|
| `tidewater` | 244, 257, 253 | 283, 277, 285 |
| `floor` | 773, 838, 758 | 1,065, 1,047, 1,043 |
| `enet` | 198, 209, 201 | No figure: its players did not connect on that machine |
